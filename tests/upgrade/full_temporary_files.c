// Fails each write to an unlinked file, as SQLite's temporary files are, with ENOSPC.
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int descriptor, const void* buffer, size_t byte_count, off64_t offset) {
  struct stat status;
  if (fstat(descriptor, &status) == 0 && status.st_nlink == 0) {
    errno = ENOSPC;
    return -1;
  }
  return syscall(SYS_pwrite64, descriptor, buffer, byte_count, offset);
}

ssize_t pwrite(int descriptor, const void* buffer, size_t byte_count, off_t offset) {
  return pwrite64(descriptor, buffer, byte_count, offset);
}
