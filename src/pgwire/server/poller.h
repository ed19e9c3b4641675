#pragma once

#include <sys/epoll.h>

#include <array>
#include <span>

#include "base/descriptor.h"
#include "base/types.h"

namespace quorate::pgwire {

// A level-triggered epoll instance. Asio would make a system call to wait again after each read.
// Only wake is thread-safe.
class Poller {
 public:
  // The key of the event that wake causes.
  static constexpr uint64_t kWakeKey = UINT64_MAX;

  Poller();

  // `events` has EPOLLIN, EPOLLOUT or neither. Closing `descriptor` removes it. add_descriptor returns false
  // if the kernel lacks the memory.
  bool add_descriptor(int descriptor, uint64_t key, uint32_t events);
  void set_events(int descriptor, uint64_t key, uint32_t events);

  void wake();
  // The result may be empty before `deadline`, and is valid until the next call.
  std::span<const epoll_event> wait_for_events(TimePoint deadline);

 private:
  Descriptor epoll_;
  Descriptor wake_event_;
  std::array<epoll_event, 128> events_{};
};

}  // namespace quorate::pgwire
