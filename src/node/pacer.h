#pragma once

#include <atomic>
#include <functional>

#include "base/types.h"

namespace quorate::node {

// Runs an action on the network thread at the request of other threads. The first request after a pause wakes
// that thread. Later ones wait for a turn that it takes anyway, so that load turns into batches and costs no
// wake-ups, while an idle node adds no delay. request_run is thread-safe.
class Pacer {
 public:
  // `request_turn` is thread-safe, and leads to a call of run_if_due.
  Pacer(std::function<void()> request_turn, std::function<void()> action)
      : request_turn_(std::move(request_turn)), action_(std::move(action)) {}

  void request_run() {
    if (state_.exchange(State::kRequested) == State::kIdle) request_turn_();
  }

  // Call in every turn. Runs are at least `min_interval` apart, and a request waits at most `max_delay` if
  // the next call comes by the returned time.
  TimePoint run_if_due(TimePoint now, Duration min_interval, Duration max_delay) {
    State state = state_;
    if (state == State::kPolled && now >= run_time_ + max_delay &&
        state_.compare_exchange_strong(state, State::kIdle))
      state = State::kIdle;
    if (state == State::kIdle) return TimePoint::max();
    if (state == State::kRequested && now >= run_time_ + min_interval) {
      state_.exchange(State::kPolled);  // Acquires what the last request has published.
      run_time_ = now;
      action_();
    }
    return run_time_ + max_delay;
  }

 private:
  enum class State : uint8_t { kIdle, kPolled, kRequested };

  const std::function<void()> request_turn_;
  const std::function<void()> action_;
  std::atomic<State> state_ = State::kIdle;
  TimePoint run_time_;
};

}  // namespace quorate::node
