// Fails the $FAULT_INDEX-th pread of a file whose path ends in $FAULT_SUFFIX with EIO, once.
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static _Atomic long read_count;

ssize_t pread64(int descriptor, void* buffer, size_t byte_count, off64_t offset) {
  char link[64], path[4096] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  const char* suffix = getenv("FAULT_SUFFIX");
  const ssize_t start = readlink(link, path, sizeof path - 1) - (ssize_t)strlen(suffix);
  if (start >= 0 && strcmp(path + start, suffix) == 0 && ++read_count == atol(getenv("FAULT_INDEX"))) {
    errno = EIO;
    return -1;
  }
  return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
}

ssize_t pread(int descriptor, void* buffer, size_t byte_count, off_t offset) {
  return pread64(descriptor, buffer, byte_count, offset);
}
