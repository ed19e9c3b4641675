// Coroutines for one thread. They let a session wait for input or for the database in straight-line code.
//
// GCC 12 destroys a lambda or aggregate temporary in a co_await expression twice (GCC bug 99576), so
// name such a value in an earlier statement.
#pragma once

#include <coroutine>
#include <exception>
#include <optional>
#include <utility>

namespace quorate::pgwire {

template <typename T>
struct TaskResult {
  void return_value(T result) { value = std::move(result); }
  T take_value() { return std::move(*value); }

  std::optional<T> value;
};

template <>
struct TaskResult<void> {
  void return_void() {}
  void take_value() {}
};

// Starts when it is called. Destroying a suspended Task destroys its locals, and so the Task it awaits.
template <typename T = void>
class [[nodiscard]] Task {
 public:
  struct Promise;
  using promise_type = Promise;
  using Handle = std::coroutine_handle<Promise>;

  struct FinalAwaiter : std::suspend_always {
    std::coroutine_handle<> await_suspend(Handle handle) noexcept { return handle.promise().continuation; }
  };

  struct Promise : TaskResult<T> {
    Task get_return_object() { return Task(Handle::from_promise(*this)); }
    std::suspend_never initial_suspend() { return {}; }
    FinalAwaiter final_suspend() noexcept { return {}; }
    void unhandled_exception() { exception = std::current_exception(); }

    std::coroutine_handle<> continuation = std::noop_coroutine();
    std::exception_ptr exception;
  };

  // A finished task. It spares a function that seldom waits the allocation of a coroutine.
  Task()
    requires std::is_void_v<T>
  = default;
  Task(Task&& other) noexcept : handle_(std::exchange(other.handle_, nullptr)) {}
  ~Task() {
    if (handle_) handle_.destroy();
  }

  bool is_done() const { return !handle_ || handle_.done(); }

  bool await_ready() const { return is_done(); }
  void await_suspend(std::coroutine_handle<> continuation) { handle_.promise().continuation = continuation; }
  T await_resume() {
    if constexpr (std::is_void_v<T>) {
      if (!handle_) return;
    }
    if (handle_.promise().exception) std::rethrow_exception(handle_.promise().exception);
    return handle_.promise().take_value();
  }

 private:
  explicit Task(Handle handle) : handle_(handle) {}

  Handle handle_;
};

// A condition variable for one coroutine: `while (!condition) co_await event.wait();`.
class Event {
 public:
  struct Awaiter : std::suspend_always {
    explicit Awaiter(Event& awaited_event) : event(awaited_event) {}
    void await_suspend(std::coroutine_handle<> handle) { event.waiter_ = handle; }

    Event& event;
  };

  Awaiter wait() { return Awaiter(*this); }

  // Runs the waiting coroutine, if there is one, until it waits again or returns.
  void notify() {
    if (waiter_) std::exchange(waiter_, nullptr).resume();
  }

 private:
  std::coroutine_handle<> waiter_;
};

}  // namespace quorate::pgwire
