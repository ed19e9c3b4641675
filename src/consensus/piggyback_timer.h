#pragma once

#include <utility>

#include "base/types.h"

namespace quorate::consensus {

// Watches a stream of messages, such as a master's batches. While they follow each other closely, other
// messages wait to travel with the next one, which saves both ends a system call and a wake-up.
class PiggybackTimer {
 public:
  // The stream is dense while its messages are less than `max_gap` apart.
  void record_send(TimePoint now, Duration max_gap) {
    deadline_ = now - std::exchange(send_time_, now) < max_gap ? now + max_gap : now;
  }

  TimePoint get_send_time() const { return send_time_; }
  // Until then another message of the stream is expected.
  TimePoint get_deadline() const { return deadline_; }

 private:
  TimePoint send_time_;
  TimePoint deadline_;
};

}  // namespace quorate::consensus
