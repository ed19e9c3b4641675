#pragma once

#include <atomic>

#include "execution/master/sequencer.h"

namespace quorate::execution {

// The master works in rounds: a worker executes what has queued up, seals it as a batch, and sleeps until the
// next round. A round costs every node a flush and several wake-ups, so their interval grows with the load. A
// command that arrives at an idle master does not wait. Thread-safe.
class RoundPacer {
 public:
  explicit RoundPacer(Sequencer& sequencer) : sequencer_(sequencer) {}

  bool can_end_round() const { return sequencer_.get_batch_open_time() && !is_ending_round_; }
  // Call when no task is ready. Returns false at once unless can_end_round.
  bool end_round();
  // Call after each task, since a busy master's queue is never empty.
  void seal_if_overdue(TimePoint now);

 private:
  Sequencer& sequencer_;
  std::atomic<bool> is_ending_round_ = false;
};

}  // namespace quorate::execution
