#pragma once

#include <functional>
#include <memory>
#include <mutex>

namespace quorate::execution {

// Lets another thread call back into the guard's owner for as long as that exists. Declare it after the
// members that `callback` uses.
class CallbackGuard {
 public:
  explicit CallbackGuard(std::function<void()> callback) { state_->callback = std::move(callback); }
  CallbackGuard(const CallbackGuard&) = delete;
  // Waits for a running call.
  ~CallbackGuard() {
    const std::lock_guard lock(state_->mutex);
    state_->callback = nullptr;
  }

  // The result does nothing once the guard is destroyed.
  std::function<void()> make_callback() const {
    return [state = state_] {
      const std::lock_guard lock(state->mutex);
      if (state->callback) state->callback();
    };
  }

 private:
  struct State {
    std::mutex mutex;
    std::function<void()> callback;
  };

  const std::shared_ptr<State> state_ = std::make_shared<State>();
};

}  // namespace quorate::execution
