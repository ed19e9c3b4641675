#pragma once

#include <condition_variable>
#include <list>
#include <mutex>

#include "base/types.h"

namespace quorate::execution {

// A counting semaphore that serves its waiters in the order of their arrival. Thread-safe.
class FairSemaphore {
 public:
  explicit FairSemaphore(int permit_count) : free_count_(permit_count) {}

  // Returns false if `timeout` passes first.
  bool try_acquire_for(Duration timeout) {
    std::unique_lock lock(mutex_);
    if (free_count_ > 0) {
      --free_count_;
      return true;
    }
    Waiter waiter;
    const auto position = waiters_.insert(waiters_.end(), &waiter);
    if (waiter.granted.wait_for(lock, timeout, [&] { return waiter.has_permit; })) return true;
    waiters_.erase(position);
    return false;
  }

  void release() {
    const std::lock_guard lock(mutex_);
    if (waiters_.empty()) {
      ++free_count_;
      return;
    }
    waiters_.front()->has_permit = true;
    waiters_.front()->granted.notify_one();
    waiters_.pop_front();
  }

 private:
  struct Waiter {
    std::condition_variable granted;
    bool has_permit = false;
  };

  std::mutex mutex_;
  int free_count_;  // 0 while there are waiters.
  std::list<Waiter*> waiters_;
};

}  // namespace quorate::execution
