#pragma once

#include <atomic>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <functional>

#include "base/types.h"

namespace quorate::node {

// Runs the network thread's turn: the work that follows a group of inputs, and all that is periodic or paced.
// One timer serves all of it, and under load that timer seldom fires. request_turn is thread-safe.
class TurnScheduler {
 public:
  // `run_turn` returns the time by which it needs the next turn.
  TurnScheduler(boost::asio::io_context& network, std::function<TimePoint(TimePoint now)> run_turn)
      : network_(network), timer_(network), run_turn_(std::move(run_turn)) {}

  // The turn follows the handlers that are ready.
  void request_turn() {
    if (is_requested_.exchange(true)) return;
    boost::asio::post(network_, [this] {
      is_requested_.exchange(false);  // Acquires what the last request has published.
      take_turn();
    });
  }

  // For the network thread alone. Within a turn it does nothing, so the turn must see to that work itself.
  void request_turn_unless_running() {
    if (!is_running_) request_turn();
  }

 private:
  // Setting the timer is a system call, but cheaper than a needless wake-up. A timer that is further away
  // than this can still be put off in a later turn.
  static constexpr Duration kPostponementWindow = std::chrono::microseconds(300);

  void take_turn() {
    const TimePoint now = Clock::now();
    is_running_ = true;
    const TimePoint deadline = run_turn_(now);
    is_running_ = false;
    if (deadline == expiry_ || (deadline > expiry_ && expiry_ > now + kPostponementWindow)) return;
    expiry_ = deadline;
    timer_.expires_at(deadline);
    timer_.async_wait([this](const boost::system::error_code& error) {
      if (error) return;
      expiry_ = {};
      take_turn();
    });
  }

  boost::asio::io_context& network_;
  boost::asio::steady_timer timer_;
  const std::function<TimePoint(TimePoint)> run_turn_;
  std::atomic<bool> is_requested_ = false;
  bool is_running_ = false;
  TimePoint expiry_;
};

}  // namespace quorate::node
