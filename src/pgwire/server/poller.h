#pragma once

#include <sys/epoll.h>

#include <array>
#include <atomic>
#include <span>

#include "base/descriptor.h"

namespace quorate::pgwire {

// A level-triggered epoll instance. Asio would make a system call to wait again after each read.
// Only wake is thread-safe.
class Poller {
 public:
  static constexpr uint64_t kWakeKey = UINT64_MAX;  // Of an event that needs no handling.

  Poller();

  // `events` has EPOLLIN, EPOLLOUT or neither. Closing `descriptor` removes it. add_descriptor returns false
  // if the kernel lacks the memory.
  bool add_descriptor(int descriptor, uint64_t key, uint32_t events);
  void set_events(int descriptor, uint64_t key, uint32_t events);

  // It is readable while there are events.
  int get_descriptor() const { return epoll_.get_number(); }
  // Does not wait. The result is valid until the next call.
  std::span<const epoll_event> take_events();

  // Makes a system call only between begin_wait and end_wait.
  void wake();
  // Returns false if there is a wake-up to take, so that the caller must not wait.
  bool begin_wait();
  void end_wait();
  // Whether wake has been called since the last call.
  bool take_wakeup();

 private:
  enum class State : uint8_t { kRunning, kWaiting, kWoken };

  Descriptor epoll_;
  Descriptor wake_event_;
  std::atomic<State> state_ = State::kRunning;
  std::array<epoll_event, 128> events_{};
};

}  // namespace quorate::pgwire
