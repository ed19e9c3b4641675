#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <boost/atomic/detail/pause.hpp>
#include <mutex>

namespace quorate {

// A mutex for critical sections of a few microseconds. Sleeping and waking cost more than that, so it
// first spins for about as long as they would take.
class AdaptiveMutex {
 public:
  void lock() {
    if (!try_lock()) [[unlikely]]
      lock_contended();
  }

  bool try_lock() {
    int expected = kUnlocked;
    return state_.compare_exchange_strong(expected, kLocked, std::memory_order_acquire);
  }

  void unlock() {
    if (state_.exchange(kUnlocked, std::memory_order_release) == kContended) [[unlikely]]
      call_futex(FUTEX_WAKE_PRIVATE, 1);
  }

 private:
  static constexpr int kMaxSpinCount = 1000;
  static constexpr int kUnlocked = 0;
  static constexpr int kLocked = 1;
  static constexpr int kContended = 2;  // A thread may be sleeping.

  [[gnu::noinline]] void lock_contended() {
    for (int spin_count = 0; spin_count < kMaxSpinCount; ++spin_count) {
      if (state_.load(std::memory_order_relaxed) == kUnlocked && try_lock()) return;
      boost::atomics::detail::pause();
    }
    while (state_.exchange(kContended, std::memory_order_acquire) != kUnlocked)
      call_futex(FUTEX_WAIT_PRIVATE, kContended);
  }

  void call_futex(int operation, int value) {
    syscall(SYS_futex, &state_, operation, value, nullptr, nullptr, 0);
  }

  std::atomic<int> state_ = kUnlocked;
};

}  // namespace quorate
