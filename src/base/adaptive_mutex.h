#pragma once

#include <atomic>
#include <boost/atomic/detail/pause.hpp>
#include <mutex>

namespace quorate {

// A mutex for critical sections of a few microseconds. Sleeping and waking cost more than that, so it
// first spins for about as long as they would take.
class AdaptiveMutex {
 public:
  void lock() {
    int spin_count = 0;
    while (is_locked_.load(std::memory_order_relaxed) || !mutex_.try_lock()) {
      if (++spin_count == kMaxSpinCount) {
        mutex_.lock();
        break;
      }
      boost::atomics::detail::pause();
    }
    is_locked_.store(true, std::memory_order_relaxed);
  }

  bool try_lock() {
    if (!mutex_.try_lock()) return false;
    is_locked_.store(true, std::memory_order_relaxed);
    return true;
  }

  void unlock() {
    is_locked_.store(false, std::memory_order_relaxed);
    mutex_.unlock();
  }

 private:
  static constexpr int kMaxSpinCount = 1000;

  std::mutex mutex_;
  std::atomic<bool> is_locked_ = false;  // A hint that spinners can read without taking the cache line.
};

}  // namespace quorate
