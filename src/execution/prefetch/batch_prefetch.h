#pragma once

#include "base/metrics.h"
#include "execution/prefetch/callback_guard.h"
#include "execution/replica.h"

namespace quorate::execution {

// The loading of the pages of one batch that a follower will replay. Not thread-safe.
class BatchPrefetch {
 public:
  // Batches are loaded this many entries ahead of the first one that has not started.
  static constexpr uint64_t kLookaheadEntryCount = 4096;

  bool has_started() const { return has_started_; }
  // `distance` is the count of entries before `batch` that have not started.
  void start(Replica& replica, const Batch& batch, uint64_t distance, const CallbackGuard& on_complete) {
    // The loader's threads share a backlog in long runs, since neighboring batches need the same pages.
    const bool uses_second_thread =
        distance > kRunEntryCount && batch.first_index.value / kRunEntryCount % 2 == 1;
    has_started_ = true;
    const auto priority =
        uses_second_thread ? storage::LoadPriority::kBacklog : storage::LoadPriority::kForeground;
    const storage::LayoutId layout_id = replica.get_layout_id();
    ticket_ = replica.get_prefetcher().prefetch_batch(
        batch, layout_id, priority, [callback = on_complete.make_callback(), started_at = Clock::now()] {
          static const metrics::Phase phase("batch_load");
          phase.observe(Clock::now() - started_at);
          callback();
        });
    upcoming_ticket_ = replica.get_prefetcher().prefetch_upcoming_pages(batch, layout_id, priority);
  }

  // Call only for the next batch to replay. It waits for a limited time, after which its workers read too.
  bool should_wait() {
    if (!ticket_ || ticket_->is_complete()) return false;
    if (!deadline_) deadline_ = Clock::now() + kMaxWait;
    return Clock::now() < *deadline_;
  }

 private:
  static constexpr uint64_t kRunEntryCount = 1024;
  static constexpr Duration kMaxWait = std::chrono::milliseconds(50);

  bool has_started_ = false;
  PrefetchTicket ticket_;
  PrefetchTicket upcoming_ticket_;  // The batch does not wait for it.
  std::optional<TimePoint> deadline_;
};

}  // namespace quorate::execution
