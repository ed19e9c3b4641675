#include "node/write/sequence_cache.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/sqlstate.h"
#include "execution/worker_pool.h"
#include "sql/jobs/jobs.h"

namespace quorate::node {
namespace {

// A block grows only when it lasts less than kBlockLifetime, so that a restart wastes few values.
constexpr int64_t kMinBlockSize = 32;
constexpr int64_t kMaxBlockSize = 65'536;
constexpr int64_t kMaxSmallBlockSize = 512;
// Gaps between job IDs cost nothing. The last quarter of a block outlasts a reservation after a step in the
// load. Each statement that waited for one would need a new thread and a new SQLite connection.
constexpr int64_t kMinJobBlockSize = 8192;
constexpr Duration kBlockLifetime = std::chrono::seconds(1);
// How long a superseded range stays usable, and how long one overlap of transactions counts.
constexpr Duration kConcurrencyWindow = std::chrono::seconds(1);
constexpr Duration kInterruptCheckInterval = std::chrono::milliseconds(20);

// A bulk insert uses up each block at once and then waits for a commit, so its blocks grow faster.
int64_t choose_block_size(int64_t previous_size, Duration previous_lifetime, int64_t max_size) {
  // A replacement was small because others draw too, and they may supersede the next range as well.
  if (previous_size != 0 && previous_size < kMinBlockSize / 2) return previous_size * 3;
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

SequenceCache::DrawnValue SequenceCache::draw_value(std::string_view name,
                                                    const std::optional<KeyOrder>& order, TimePoint now,
                                                    absl::FunctionRef<void()> check_interrupt) {
  std::unique_lock lock(mutex_);
  auto found = sequences_.find(name);
  if (found == sequences_.end()) found = sequences_.emplace(name, Sequence{}).first;
  Sequence& sequence = found->second;
  sequence.max_block_size = get_max_block_size(order && order->draw.is_small, sequence.drawn_count++);
  if (order) {
    const bool has_other_drawer =
        std::exchange(sequence.last_drawer_opened_at, order->opened_at) != order->opened_at;
    if (sequence.waiter_count != 0 || (has_other_drawer && sequence.last_drawn_at > order->opened_at))
      sequence.overlapped_at = now;
    sequence.last_drawn_at = now;
  }

  auto range = find_usable_range(sequence, order, now);
  for (bool is_first_wait = true; range == sequence.ranges.end(); is_first_wait = false) {
    if (!is_first_wait && !sequence.is_reserving && sequence.error) throw SqlException(*sequence.error);
    ++sequence.waiter_count;
    const absl::Cleanup end_wait = [&] {
      if (!lock.owns_lock()) lock.lock();
      --sequence.waiter_count;
      execution::WorkerPool::report_blocking(false);
    };
    execution::WorkerPool::report_blocking(true);
    // Concurrent blocks that have used up their ranges need larger ones.
    const bool is_replacement = order && sequence.last_run.last != 0 &&
                                order->snapshot_counter > sequence.last_run.last &&
                                (!sequence.ranges.empty() || !is_concurrent(sequence, now));
    reserve_range(name, sequence, is_replacement, now, lock);
    const auto has_wait_ended = [&] {
      range = find_usable_range(sequence, order, now);
      return !sequence.is_reserving || range != sequence.ranges.end();
    };
    while (!reservation_ended_.wait_for(lock, kInterruptCheckInterval, has_wait_ended)) {
      lock.unlock();
      check_interrupt();
      lock.lock();
    }
  }
  const bool must_replace = sequence.ranges.size() == 1 && is_superseded(sequence, *range, order) &&
                            now - range->reserved_at > kConcurrencyWindow / 2;
  const Index key_index =
      !order || is_superseded(sequence, *range, order) ? range->index : order->snapshot_index;
  const int64_t value = take_value(sequence, range);
  // After a replacement, a sole block's further values would probably be superseded too.
  const bool may_prefetch = !sequence.is_last_range_replacement || is_concurrent(sequence, now);
  if (may_prefetch && (must_replace || sequence.available_count < sequence.block_size / 4))
    reserve_range(name, sequence, must_replace, now, lock);
  return {value, key_index};
}

bool SequenceCache::is_concurrent(const Sequence& sequence, TimePoint now) {
  return sequence.overlapped_at && now - *sequence.overlapped_at < kConcurrencyWindow;
}

// In the snapshot of `order`.
bool SequenceCache::is_superseded(const Sequence& sequence, const Range& range,
                                  const std::optional<KeyOrder>& order) {
  return order && range.index < order->snapshot_index &&
         (range.next < sequence.last_run.first || order->snapshot_counter > sequence.last_run.last);
}

std::deque<SequenceCache::Range>::iterator SequenceCache::find_usable_range(
    Sequence& sequence, const std::optional<KeyOrder>& order, TimePoint now) {
  return std::ranges::find_if(sequence.ranges, [&](const Range& range) {
    return !is_superseded(sequence, range, order) ||
           (is_concurrent(sequence, now) && !order->draw.follows_query && range.index >= order->key_index &&
            now - range.reserved_at < kConcurrencyWindow);
  });
}

// Drops the earlier ranges, so that this node's values rise.
int64_t SequenceCache::take_value(Sequence& sequence, const std::deque<Range>::iterator& range) {
  const int64_t value = sequence.returnable_value = range->next++;
  sequence.ranges.erase(sequence.ranges.begin(), value == range->last ? range + 1 : range);
  sequence.available_count = 0;
  for (const Range& later : sequence.ranges) sequence.available_count += later.last - later.next + 1;
  return value;
}

void SequenceCache::return_values(const KeyRun& run) {
  const std::lock_guard lock(mutex_);
  Sequence& sequence = sequences_.at(run.counter);
  if (sequence.returnable_value != run.last) return;
  sequence.returnable_value = 0;
  // Without the index and the time of its reservation, the range is usable only until it is superseded.
  sequence.ranges.push_front({.next = run.first, .last = run.last});
  sequence.available_count += run.last - run.first + 1;
}

sql::SequenceRange SequenceCache::discard_values(std::string_view name) {
  const std::lock_guard lock(mutex_);
  const auto found = sequences_.find(name);
  if (found == sequences_.end()) return {};
  Sequence& sequence = found->second;
  sequence.ranges.clear();
  sequence.returnable_value = sequence.available_count = sequence.block_size = 0;
  return sequence.last_run;
}

void SequenceCache::reserve_range(std::string_view name, Sequence& sequence, bool is_replacement,
                                  TimePoint now, std::unique_lock<std::mutex>& lock) {
  if (std::exchange(sequence.is_reserving, true)) return;
  const Duration previous_lifetime = now - std::exchange(sequence.reserved_at, now);
  sequence.is_last_range_replacement = is_replacement;
  if (is_replacement) {
    // What the new range leaves unused is lost, so it gets the size of the demand since the last replacement.
    const int64_t demand =
        sequence.drawn_count - std::exchange(sequence.replaced_at_count, sequence.drawn_count);
    sequence.block_size = is_concurrent(sequence, now)
                              ? std::clamp(demand * 2, sequence.waiter_count + 1,
                                           std::max(sequence.max_block_size, sequence.waiter_count + 1))
                              : std::clamp<int64_t>(demand, 1, kMinBlockSize);
  } else {
    sequence.block_size = choose_block_size(sequence.block_size, previous_lifetime, sequence.max_block_size);
  }
  if (name == sql::kJobSequence) sequence.block_size = std::max(sequence.block_size, kMinJobBlockSize);
  const int64_t count = sequence.block_size;
  lock.unlock();
  submit_reservation_(
      {std::string(name), count}, [this, &sequence, count, is_replacement, now](WriteOutcome outcome) {
        const std::lock_guard outcome_lock(mutex_);
        sequence.is_reserving = false;
        sequence.error = std::move(outcome.result.error);
        if (!sequence.error) {
          const int64_t last = std::get<int64_t>(outcome.result.statements.at(0).values.at(0));
          // A range that continues this node's own values supersedes none.
          if (is_replacement && sequence.last_run.last != last - count) {
            sequence.ranges.clear();
            sequence.available_count = 0;
          }
          sequence.ranges.push_back({last - count + 1, last, outcome.commit_index, now});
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
