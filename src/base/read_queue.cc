#include "base/read_queue.h"

#include <liburing.h>

#include <system_error>

#include "base/check.h"
#include "base/error.h"
#include "base/file.h"

namespace quorate {
namespace {

class BlockingReadQueue final : public ReadQueue {
 public:
  explicit BlockingReadQueue(File& file) : file_(file) {}

  void add_read(uint64_t offset, std::span<char> buffer, uint64_t tag) override {
    try {
      results_.emplace_back(tag, file_.read_at(offset, buffer) == buffer.size());
    } catch (const StorageError&) {
      results_.emplace_back(tag, false);
    }
  }

  void finish_reads(size_t /*min_count*/, Duration /*timeout*/, OnFinished on_finished) override {
    for (const auto& [tag, has_succeeded] : std::exchange(results_, {})) on_finished(tag, has_succeeded);
  }

 private:
  File& file_;
  std::vector<std::pair<uint64_t, bool>> results_;
};

class RingReadQueue final : public ReadQueue {
 public:
  RingReadQueue(int descriptor, size_t depth) : descriptor_(descriptor), reads_(depth) {
    // Completions then interrupt the thread only when it waits for them. The flags need Linux 6.1. Without
    // the last one, a call that does not wait would never see a completion.
    const int result = io_uring_queue_init(
        depth, &ring_, IORING_SETUP_SINGLE_ISSUER | IORING_SETUP_DEFER_TASKRUN | IORING_SETUP_TASKRUN_FLAG);
    if (result < 0)
      throw StorageError(fmt::format("io_uring_setup: {}", std::generic_category().message(-result)));
    // A seccomp profile may allow only the setup, and finish_reads would then wait for ever.
    io_uring_prep_nop(io_uring_get_sqe(&ring_));
    if (const int count = io_uring_submit(&ring_); count != 1) {
      io_uring_queue_exit(&ring_);
      throw StorageError(fmt::format("io_uring_enter: {}", std::generic_category().message(-count)));
    }
    io_uring_cqe* completion = nullptr;
    while (io_uring_wait_cqe(&ring_, &completion) == -EINTR) continue;
    io_uring_cqe_seen(&ring_, completion);
    for (Read& read : reads_) free_reads_.push_back(&read);
  }

  ~RingReadQueue() override {
    while (free_reads_.size() < reads_.size())
      finish_reads(1, std::chrono::seconds(1), [](uint64_t, bool) {});
    io_uring_queue_exit(&ring_);
  }

  void add_read(uint64_t offset, std::span<char> buffer, uint64_t tag) override {
    io_uring_sqe* submission = io_uring_get_sqe(&ring_);
    QUORATE_CHECK(submission != nullptr && !free_reads_.empty());
    *free_reads_.back() = {tag, buffer.size()};
    io_uring_prep_read(submission, descriptor_, buffer.data(), buffer.size(), offset);
    io_uring_sqe_set_data(submission, free_reads_.back());
    free_reads_.pop_back();
  }

  void finish_reads(size_t min_count, Duration timeout, OnFinished on_finished) final {
    const auto seconds = std::chrono::floor<std::chrono::seconds>(timeout);
    __kernel_timespec time{seconds.count(), std::chrono::nanoseconds(timeout - seconds).count()};
    io_uring_cqe* completion = nullptr;
    // After a timeout, a signal or a lack of memory, the next call submits what remains.
    io_uring_submit_and_wait_timeout(&ring_, &completion, min_count, &time, nullptr);
    while (io_uring_peek_cqe(&ring_, &completion) == 0) {
      auto* read = static_cast<Read*>(io_uring_cqe_get_data(completion));
      const bool has_succeeded = std::cmp_equal(completion->res, read->byte_count);
      io_uring_cqe_seen(&ring_, completion);
      free_reads_.push_back(read);
      on_finished(read->tag, has_succeeded);
    }
  }

 private:
  struct Read {
    uint64_t tag = 0;
    size_t byte_count = 0;
  };

  const int descriptor_;
  io_uring ring_{};
  std::vector<Read> reads_;
  std::vector<Read*> free_reads_;
};

}  // namespace

std::unique_ptr<ReadQueue> File::open_read_queue(size_t /*depth*/) {
  return std::make_unique<BlockingReadQueue>(*this);
}

std::unique_ptr<ReadQueue> open_descriptor_read_queue(int descriptor, size_t depth) {
  return std::make_unique<RingReadQueue>(descriptor, depth);
}

}  // namespace quorate
