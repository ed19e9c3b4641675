// An LD_PRELOAD library that injects disk faults. Each file in $QUORATE_TEST_FAULT_DIRECTORY enables one fault;
// disk_faults.py describes them.
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

static void get_fault_path(const char* name, char* path) {
  snprintf(path, PATH_MAX, "%s/%s", getenv("QUORATE_TEST_FAULT_DIRECTORY"), name);
}

// Whether the fault file `name` exists, and holds a pattern that matches the path of `descriptor`.
static int has_fault(const char* name, int descriptor) {
  char path[PATH_MAX], pattern[PATH_MAX] = "", target[PATH_MAX] = "";
  get_fault_path(name, path);
  if (readlink(path, pattern, PATH_MAX - 1) < 0) return 0;
  snprintf(path, PATH_MAX, "/proc/thread-self/fd/%d", descriptor);
  return readlink(path, target, PATH_MAX - 1) > 0 && fnmatch(pattern, target, 0) == 0;
}

static int flush_file(long system_call, int descriptor) {
  while (has_fault("hung_flush", descriptor)) usleep(2000);
  char path[PATH_MAX];
  get_fault_path("failed_flush", path);
  if (!has_fault("failed_flush", descriptor) || unlink(path) != 0) return syscall(system_call, descriptor);
  errno = EIO;
  return -1;
}

int fsync(int descriptor) { return flush_file(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return flush_file(SYS_fdatasync, descriptor); }

ssize_t pread(int descriptor, void* buffer, size_t byte_count, off_t offset) {
  while (has_fault("hung_read", descriptor)) usleep(2000);
  struct stat status;
  char name[64], path[PATH_MAX], text[32] = "";
  fstat(descriptor, &status);
  snprintf(name, sizeof name, "unreadable_%lu", (unsigned long)status.st_ino);
  get_fault_path(name, path);
  long bad_offset = -1;
  int error = 0;
  if (readlink(path, text, sizeof text - 1) > 0) sscanf(text, "%ld %d", &bad_offset, &error);
  if (bad_offset < offset || bad_offset >= offset + (off_t)byte_count)
    return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
  errno = error;
  return -1;
}

ssize_t pread64(int, void*, size_t, off_t) __attribute__((alias("pread")));

// Asynchronous reads would bypass the faults.
int io_uring_queue_init(unsigned entry_count, void* ring, unsigned flags) { return -ENOSYS; }
