#include "tools/bench/computed/throttled_file.h"

#include <atomic>
#include <csignal>
#include <deque>
#include <mutex>
#include <thread>

#include "base/descriptor.h"
#include "base/read_queue.h"

namespace quorate::bench {
namespace {

constinit std::atomic<int> max_operations_per_second = 0;

// Returns when the last of `count` further operations may start.
TimePoint reserve_operations(size_t count) {
  const int rate = max_operations_per_second.load(std::memory_order_relaxed);
  if (rate == 0) return {};
  static std::mutex mutex;
  static TimePoint reserved_until;
  const std::lock_guard lock(mutex);
  reserved_until = std::max(reserved_until, Clock::now()) + Duration(std::chrono::seconds(count)) / rate;
  return reserved_until;
}

void wait_for_operations(size_t count) {
  if (const TimePoint start_time = reserve_operations(count); start_time != TimePoint())
    std::this_thread::sleep_until(start_time);
}

class ThrottledQueue final : public ReadQueue {
 public:
  explicit ThrottledQueue(std::unique_ptr<ReadQueue> queue) : queue_(std::move(queue)) {}

  void add_read(uint64_t offset, std::span<char> buffer, uint64_t tag) override {
    const TimePoint start_time = reserve_operations(1);
    if (start_time == TimePoint()) return queue_->add_read(offset, buffer, tag);
    delayed_reads_.push_back({start_time, offset, buffer, tag});
  }

  void finish_reads(size_t min_count, Duration timeout, OnFinished on_finished) override {
    for (; !delayed_reads_.empty() && delayed_reads_.front().start_time <= Clock::now();
         delayed_reads_.pop_front()) {
      const DelayedRead& read = delayed_reads_.front();
      queue_->add_read(read.offset, read.buffer, read.tag);
    }
    queue_->finish_reads(min_count, timeout, on_finished);
  }

 private:
  struct DelayedRead {
    TimePoint start_time;
    uint64_t offset = 0;
    std::span<char> buffer;
    uint64_t tag = 0;
  };

  const std::unique_ptr<ReadQueue> queue_;
  std::deque<DelayedRead> delayed_reads_;
};

class ThrottledFile final : public File {
 public:
  explicit ThrottledFile(std::unique_ptr<File> file) : file_(std::move(file)) {}

  size_t read_at(uint64_t offset, std::span<char> buffer) override {
    wait_for_operations(1);
    return file_->read_at(offset, buffer);
  }
  std::unique_ptr<ReadQueue> open_read_queue(size_t depth) override {
    return std::make_unique<ThrottledQueue>(file_->open_read_queue(depth));
  }
  void write_at(uint64_t offset, std::span<const char> data) override {
    wait_for_operations(1);
    file_->write_at(offset, data);
  }
  void write_batch(std::span<const FileWrite> writes) override {
    wait_for_operations(writes.size());
    file_->write_batch(writes);
  }
  void flush() override {
    wait_for_operations(1);
    file_->flush();
  }
  void resize(uint64_t size) override { file_->resize(size); }
  uint64_t get_size() override { return file_->get_size(); }

 private:
  const std::unique_ptr<File> file_;
};

}  // namespace

std::unique_ptr<File> make_throttled_file(std::unique_ptr<File> file) {
  return std::make_unique<ThrottledFile>(std::move(file));
}

void install_disk_limit_handler() {
  struct sigaction action{};
  action.sa_sigaction = [](int /*signal_number*/, siginfo_t* information, void* /*context*/) {
    max_operations_per_second = information->si_value.sival_int;
  };
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  check_system_call(sigaction(SIGRTMIN, &action, nullptr), "sigaction");
}

void send_disk_limit(pid_t process_id, int operations_per_second) {
  check_system_call(sigqueue(process_id, SIGRTMIN, {.sival_int = operations_per_second}), "sigqueue");
}

}  // namespace quorate::bench
