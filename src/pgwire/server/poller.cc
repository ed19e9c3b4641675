#include "pgwire/server/poller.h"

#include <sys/eventfd.h>

#include <algorithm>

#include "base/check.h"

namespace quorate::pgwire {

Poller::Poller()
    : epoll_(epoll_create1(EPOLL_CLOEXEC), "epoll_create1"), wake_event_(eventfd(0, EFD_CLOEXEC), "eventfd") {
  // Each write is an edge, so the counter need not be read.
  QUORATE_CHECK(add_descriptor(wake_event_.get_number(), kWakeKey, EPOLLIN | EPOLLET));
}

bool Poller::add_descriptor(int descriptor, uint64_t key, uint32_t events) {
  epoll_event event{.events = events, .data = {.u64 = key}};
  return epoll_ctl(epoll_.get_number(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

void Poller::set_events(int descriptor, uint64_t key, uint32_t events) {
  epoll_event event{.events = events, .data = {.u64 = key}};
  check_system_call(epoll_ctl(epoll_.get_number(), EPOLL_CTL_MOD, descriptor, &event), "epoll_ctl");
}

void Poller::wake() {
  if (state_.exchange(State::kWoken) == State::kWaiting)
    QUORATE_CHECK(eventfd_write(wake_event_.get_number(), 1) == 0);
}

bool Poller::begin_wait() {
  State expected = State::kRunning;
  return state_.compare_exchange_strong(expected, State::kWaiting);
}

void Poller::end_wait() {
  State expected = State::kWaiting;
  state_.compare_exchange_strong(expected, State::kRunning);
}

bool Poller::take_wakeup() {
  return state_.exchange(State::kRunning) == State::kWoken;
}

std::span<const epoll_event> Poller::take_events() {
  const int event_count =
      epoll_wait(epoll_.get_number(), events_.data(), static_cast<int>(events_.size()), 0);
  QUORATE_CHECK(event_count >= 0 || errno == EINTR);
  return std::span(events_).first(std::max(event_count, 0));
}

}  // namespace quorate::pgwire
