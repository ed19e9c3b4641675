#pragma once

#include <list>
#include <mutex>

#include "node/database.h"

namespace quorate::node {

// A semaphore whose waiters need no thread, can be interrupted, and are served oldest first. Thread-safe.
class PermitQueue {
 public:
  // Gets nullopt with a permit, or else the error of the interrupt. It must not block.
  using OnAcquired = Callback<std::optional<Error>>;

  explicit PermitQueue(size_t permit_count) : free_count_(permit_count) {}

  bool try_acquire();
  void acquire(Interrupt interrupt, OnAcquired on_acquired);
  void release();
  // Destroys them without a call.
  void drop_waiters();
  // The free permits, or minus the number of waiters.
  ptrdiff_t get_balance();
  // Fails the interrupted waiters, and returns how many remain. Scans them, so call it rarely.
  size_t expire_waiters(TimePoint now);

 private:
  struct Waiter {
    Interrupt interrupt;
    OnAcquired on_acquired;
  };

  std::mutex mutex_;
  size_t free_count_;  // 0 while there are waiters.
  std::list<Waiter> waiters_;
};

}  // namespace quorate::node
