#include "node/write/sequence_cache.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/sqlstate.h"
#include "execution/worker_pool.h"

namespace quorate::node {
namespace {

// A block grows only when it lasts less than kBlockLifetime, so that a restart wastes few values.
constexpr int64_t kMinBlockSize = 32;
constexpr int64_t kMaxBlockSize = 65'536;
constexpr int64_t kMaxSmallBlockSize = 512;
constexpr Duration kBlockLifetime = std::chrono::seconds(1);
constexpr Duration kInterruptCheckInterval = std::chrono::milliseconds(20);

// A bulk insert uses up each block at once and then waits for a commit, so its blocks grow faster.
int64_t choose_block_size(int64_t previous_size, Duration previous_lifetime, int64_t max_size) {
  const int64_t size = previous_lifetime < kBlockLifetime / 8 ? previous_size * 8
                       : previous_lifetime < kBlockLifetime   ? previous_size * 2
                                                              : previous_size / 2;
  return std::clamp(size, kMinBlockSize, max_size);
}

// No other node can use what this one has reserved, and a small sequence has only 32,767 values.
int64_t get_max_block_size(bool is_small, int64_t drawn_count) {
  return is_small ? std::clamp(drawn_count / 8, kMinBlockSize, kMaxSmallBlockSize) : kMaxBlockSize;
}

}  // namespace

int64_t SequenceCache::draw_value(std::string_view name, bool is_small,
                                  absl::FunctionRef<void()> check_interrupt) {
  std::unique_lock lock(mutex_);
  auto found = sequences_.find(name);
  if (found == sequences_.end()) found = sequences_.emplace(name, Sequence{}).first;
  Sequence& sequence = found->second;
  sequence.max_block_size = get_max_block_size(is_small, sequence.drawn_count++);

  if (sequence.available_count <= sequence.block_size / 4) reserve_block(name, sequence, lock);
  while (sequence.ranges.empty()) {
    if (!sequence.is_reserving && sequence.error) throw SqlException(*sequence.error);
    reserve_block(name, sequence, lock);
    execution::WorkerPool::report_blocking(true);
    const absl::Cleanup end_blocking = [] { execution::WorkerPool::report_blocking(false); };
    while (!reservation_ended_.wait_for(lock, kInterruptCheckInterval,
                                        [&] { return !sequence.is_reserving || !sequence.ranges.empty(); })) {
      lock.unlock();
      check_interrupt();
      lock.lock();
    }
  }
  --sequence.available_count;
  Range& range = sequence.ranges.front();
  const int64_t value = range.next++;
  if (value == range.last) sequence.ranges.pop_front();
  return value;
}

sql::SequenceRange SequenceCache::discard_values(std::string_view name) {
  const std::lock_guard lock(mutex_);
  const auto found = sequences_.find(name);
  if (found == sequences_.end()) return {};
  Sequence& sequence = found->second;
  sequence.ranges.clear();
  sequence.available_count = sequence.block_size = 0;
  return sequence.last_run;
}

void SequenceCache::reserve_block(std::string_view name, Sequence& sequence,
                                  std::unique_lock<std::mutex>& lock) {
  if (std::exchange(sequence.is_reserving, true)) return;
  const TimePoint now = Clock::now();
  const int64_t count = sequence.block_size = choose_block_size(
      sequence.block_size, now - std::exchange(sequence.reserved_at, now), sequence.max_block_size);
  lock.unlock();
  submit_reservation_({std::string(name), count}, [this, &sequence, count](WriteOutcome outcome) {
    const std::lock_guard outcome_lock(mutex_);
    sequence.is_reserving = false;
    sequence.error = std::move(outcome.result.error);
    if (!sequence.error) {
      const int64_t last = std::get<int64_t>(outcome.result.statements.at(0).values.at(0));
      sequence.ranges.push_back({last - count + 1, last});
      sequence.available_count += count;
      if (sequence.last_run.last != last - count) sequence.last_run.first = last - count + 1;
      sequence.last_run.last = last;
    } else if (sequence.error->sqlstate == sqlstate::kStatementCompletionUnknown) {
      // The statement that needed the value had no effect, whatever became of the reservation.
      sequence.error = {sqlstate::kCannotConnectNow,
                        "could not reserve sequence values: no master with a quorum"};
    }
    reservation_ended_.notify_all();
  });
  lock.lock();
}

}  // namespace quorate::node
