// An LD_PRELOAD library that injects disk faults. Each file in $QUORATE_TEST_FAULT_DIRECTORY enables one fault;
// disk_faults.py describes them.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <liburing.h>
#include <limits.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { kPollIntervalUs = 2000, kSlowReadUs = 100000, kMaxHeldReadCount = 1024 };

static void get_fault_path(const char* name, char* path) {
  snprintf(path, PATH_MAX, "%s/%s", getenv("QUORATE_TEST_FAULT_DIRECTORY"), name);
}

// Whether the fault file `name` exists, and its pattern matches "THREAD:PATH" of the caller and `descriptor`.
static int has_fault(const char* name, int descriptor) {
  char path[PATH_MAX], pattern[PATH_MAX] = "", thread_name[16] = "", target[PATH_MAX + 32] = "";
  get_fault_path(name, path);
  if (readlink(path, pattern, PATH_MAX - 1) < 0) return 0;
  prctl(PR_GET_NAME, thread_name);
  const int prefix_length = sprintf(target, "%s:", thread_name);
  snprintf(path, PATH_MAX, "/proc/thread-self/fd/%d", descriptor);
  return readlink(path, target + prefix_length, PATH_MAX - 1) > 0 && fnmatch(pattern, target, 0) == 0;
}

// Creates the file that shows that a fault has hit a call of the kind `operation`.
static void record_injection(const char* operation) {
  char name[64], path[PATH_MAX];
  snprintf(name, sizeof name, "injected_%s", operation);
  get_fault_path(name, path);
  close(open(path, O_CREAT | O_WRONLY | O_CLOEXEC, 0600));
}

static void wait_while_hung(const char* name, const char* operation, int descriptor) {
  if (has_fault(name, descriptor)) record_injection(operation);
  while (has_fault(name, descriptor)) usleep(kPollIntervalUs);
}

static int flush_file(long system_call, int descriptor) {
  wait_while_hung("hung_flush", "flush", descriptor);
  char path[PATH_MAX];
  get_fault_path("failed_flush", path);
  if (!has_fault("failed_flush", descriptor) || unlink(path) != 0) return syscall(system_call, descriptor);
  errno = EIO;
  return -1;
}

int fsync(int descriptor) { return flush_file(SYS_fsync, descriptor); }
int fdatasync(int descriptor) { return flush_file(SYS_fdatasync, descriptor); }

// Returns the error of a read that covers an unreadable offset, or 0.
static int find_read_error(int descriptor, size_t byte_count, off_t offset) {
  if (has_fault("failed_read", descriptor)) return EIO;
  struct stat status;
  char name[64], path[PATH_MAX], text[32] = "";
  fstat(descriptor, &status);
  snprintf(name, sizeof name, "unreadable_%lu", (unsigned long)status.st_ino);
  get_fault_path(name, path);
  long bad_offset = -1;
  int error = 0;
  if (readlink(path, text, sizeof text - 1) > 0) sscanf(text, "%ld %d", &bad_offset, &error);
  return bad_offset < offset || bad_offset >= offset + (off_t)byte_count ? 0 : error;
}

ssize_t pread(int descriptor, void* buffer, size_t byte_count, off_t offset) {
  wait_while_hung("hung_read", "read", descriptor);
  char name[32];
  snprintf(name, sizeof name, "hung_read_%d", getpid());
  wait_while_hung(name, name, descriptor);
  if (has_fault("slow_read", descriptor)) usleep(kSlowReadUs);
  const int error = find_read_error(descriptor, byte_count, offset);
  if (error == 0) return syscall(SYS_pread64, descriptor, buffer, byte_count, offset);
  errno = error;
  return -1;
}

// As after a failed write-back, the call succeeds, but a range that it overwrites keeps its earlier contents, and so
// does the block at kLostOffset.
ssize_t pwrite(int descriptor, const void* buffer, size_t byte_count, off_t offset) {
  enum { kLostOffset = 40960 };
  struct stat status;
  if (has_fault("lost_write", descriptor) && fstat(descriptor, &status) == 0 && offset + (off_t)byte_count <= status.st_size)
    return byte_count;
  char old_block[4096] = "";
  const int is_lost = offset <= kLostOffset && kLostOffset < offset + (off_t)byte_count && has_fault("lost_write", descriptor);
  if (is_lost) syscall(SYS_pread64, descriptor, old_block, sizeof old_block, kLostOffset);
  const ssize_t result = syscall(SYS_pwrite64, descriptor, buffer, byte_count, offset);
  if (is_lost) syscall(SYS_pwrite64, descriptor, old_block, sizeof old_block, kLostOffset);
  return result;
}

ssize_t pwrite64(int, const void*, size_t, off_t) __attribute__((alias("pwrite")));
ssize_t pread64(int, void*, size_t, off_t) __attribute__((alias("pread")));

// The asynchronous reads of this thread that are hung or slow, and have not reached the kernel.
static __thread struct HeldRead {
  struct io_uring* ring;
  struct io_uring_sqe submission;
  long start_time_us;
}* held_reads;
static __thread int held_read_count;

static long get_time_us(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec * 1000000 + time.tv_nsec / 1000;
}

// A held read becomes an operation without a completion. A failed one completes with EBADF.
static void inject_faults(struct io_uring* ring, struct io_uring_sqe* submission) {
  const int is_slow = has_fault("slow_read", submission->fd);
  if (is_slow || has_fault("hung_read", submission->fd)) {
    if (held_reads == NULL) held_reads = calloc(kMaxHeldReadCount, sizeof *held_reads);
    if (held_read_count == kMaxHeldReadCount) abort();
    held_reads[held_read_count++] = (struct HeldRead){ring, *submission, get_time_us() + is_slow * kSlowReadUs};
    io_uring_prep_nop(submission);
    submission->flags = IOSQE_CQE_SKIP_SUCCESS;
  } else if (find_read_error(submission->fd, submission->len, submission->off) != 0) {
    submission->fd = -1;
  } else {
    return;
  }
  record_injection("asynchronous_read");
}

static void release_held_reads(struct io_uring* ring) {
  for (int index = held_read_count - 1; index >= 0; --index) {
    const struct HeldRead* read = &held_reads[index];
    if (read->ring != ring || get_time_us() < read->start_time_us || has_fault("hung_read", read->submission.fd))
      continue;
    struct io_uring_sqe* submission = io_uring_get_sqe(ring);
    if (submission == NULL) return;
    *submission = read->submission;
    held_reads[index] = held_reads[--held_read_count];
  }
}

int io_uring_submit_and_wait_timeout(struct io_uring* ring, struct io_uring_cqe** completion, unsigned min_count,
                                     struct __kernel_timespec* timeout, sigset_t* signals) {
  for (unsigned position = ring->sq.sqe_head; position != ring->sq.sqe_tail; ++position)
    inject_faults(ring, &ring->sq.sqes[position & *ring->sq.kring_mask]);
  release_held_reads(ring);
  if (held_read_count != 0) usleep(kPollIntervalUs);
  __typeof__(io_uring_submit_and_wait_timeout)* submit = dlsym(RTLD_NEXT, __func__);
  return submit(ring, completion, min_count, timeout, signals);
}

// As at a cgroup's pids.max.
int pthread_create(pthread_t* thread, const pthread_attr_t* attributes, void* (*function)(void*),
                   void* argument) {
  char path[PATH_MAX];
  struct stat status;
  get_fault_path("refused_thread", path);
  if (lstat(path, &status) == 0) {
    record_injection("thread");
    return EAGAIN;
  }
  __typeof__(pthread_create)* create_thread = dlsym(RTLD_NEXT, __func__);
  return create_thread(thread, attributes, function, argument);
}
