// Splits the computation of background threads into short slices while the node is under load. The kernel
// lets a thread that never sleeps keep its CPU for a whole tick of up to 4 ms, and the threads of a commit,
// or the holders of their locks, wait behind it. See journal/burst-tail.md.
#pragma once

#include "base/types.h"

namespace quorate::storage {

// While it exists, pace_background_work may make the constructing thread sleep, for `max_pause` in all.
class BackgroundWork {
 public:
  explicit BackgroundWork(Duration max_pause);
  BackgroundWork(const BackgroundWork&) = delete;
  ~BackgroundWork();

  Duration get_total_pause() const { return total_pause_; }

 private:
  friend void pace_background_work(size_t step_count);

  BackgroundWork* const outer_;
  const Duration max_pause_;
  Duration total_pause_{};
  TimePoint slice_started_at_ = Clock::now();
  size_t step_count_ = 0;  // Since the last read of the clock.
};

// Call after `step_count` steps of a long loop, each of about a microsecond at most, without a lock that
// commands need. Does nothing on a thread that has no BackgroundWork.
void pace_background_work(size_t step_count = 1);

}  // namespace quorate::storage
