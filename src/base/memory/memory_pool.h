#pragma once

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/error.h"
#include "base/memory/memory_exhaustion.h"
#include "base/metrics.h"
#include "base/sqlstate.h"
#include "base/types.h"

namespace quorate {

// Bounds the sum of one kind of memory over all running commands and reads. Thread-safe.
class MemoryPool {
 public:
  // `name` labels the gauge quorate_pool_bytes.
  explicit MemoryPool(const std::string& name)
      : gauge_(metrics::get_gauge("quorate_pool_bytes", "Memory of large commands and reads",
                                  {{"pool", name}})) {}

  void set_limit(size_t limit_bytes) { limit_bytes_ = limit_bytes; }
  size_t get_used_bytes() const { return used_bytes_; }

 private:
  friend class MemoryLease;

  prometheus::Gauge& gauge_;
  std::atomic<size_t> limit_bytes_ = 0;
  std::atomic<size_t> used_bytes_ = 0;
  std::atomic<TimePoint> last_full_at_{};
};

// One execution's part of a MemoryPool. Not thread-safe.
//
// The pool's limit counts as at least `max_bytes`, the execution's own limit, so an execution that is alone
// fits, unless the process's memory is exhausted. One with a `max_bytes` of SIZE_MAX, such as a follower's,
// is never refused.
//
// Others that hold at most a quarter of the pool refuse no execution, so the pool may exceed its limit by
// that much. Otherwise an oversized execution would never reach its own limit, and be retried for ever.
class MemoryLease {
 public:
  // Ordinary commands stay below this, so they are never refused and touch no shared state.
  static constexpr size_t kFreeBytes = 256 * kKiB;

  // While it exists, what others hold of a pool refuses no lease on this thread. For one execution at a time.
  struct Exemption {
    Exemption() { is_thread_exempt = true; }
    Exemption(const Exemption&) = delete;
    ~Exemption() { is_thread_exempt = false; }
  };

  MemoryLease(MemoryPool& pool, size_t max_bytes) : pool_(pool), max_bytes_(max_bytes) {}
  MemoryLease(MemoryLease&& other) noexcept
      : pool_(other.pool_),
        max_bytes_(other.max_bytes_),
        leased_bytes_(std::exchange(other.leased_bytes_, 0)) {}
  ~MemoryLease() { shrink(0); }

  size_t get_bytes() const { return leased_bytes_; }
  bool is_from(const MemoryPool& pool) const { return &pool_ == &pool; }
  // Whether it holds memory of a pool that has refused an execution after `start`.
  bool is_contended_since(TimePoint start) const {
    return leased_bytes_ != 0 && pool_.last_full_at_.load() > start;
  }

  // Returns whether the execution may hold `total_bytes`, which must not exceed `max_bytes`.
  bool try_grow(size_t total_bytes) {
    return total_bytes <= kFreeBytes + leased_bytes_ || lease_bytes(total_bytes);
  }

  // Returns to the pool what the lease holds above `total_bytes`.
  void shrink(size_t total_bytes) {
    if (leased_bytes_ <= total_bytes) return;
    const size_t released_bytes = std::exchange(leased_bytes_, total_bytes) - total_bytes;
    pool_.used_bytes_ -= released_bytes;
    pool_.gauge_.Decrement(static_cast<double>(released_bytes));
  }

  // Like try_grow, but without the allowance of kFreeBytes.
  bool lease_bytes(size_t total_bytes) {
    if (max_bytes_ != SIZE_MAX && check_memory_exhausted()) return false;
    const size_t added_bytes = total_bytes - leased_bytes_;
    const size_t limit_bytes = std::max(max_bytes_, pool_.limit_bytes_.load());
    const size_t other_bytes = pool_.used_bytes_.fetch_add(added_bytes) - leased_bytes_;
    const bool counts_others = !is_thread_exempt && other_bytes > limit_bytes / 4;
    if (total_bytes + (counts_others ? other_bytes : 0) > limit_bytes) {
      pool_.used_bytes_ -= added_bytes;
      pool_.last_full_at_ = Clock::now();
      return false;
    }
    leased_bytes_ = total_bytes;
    pool_.gauge_.Increment(static_cast<double>(added_bytes));
    return true;
  }

 private:
  static inline constinit thread_local bool is_thread_exempt = false;

  MemoryPool& pool_;
  const size_t max_bytes_;
  size_t leased_bytes_ = 0;
};

inline SqlException make_pool_exhausted_error() {
  return SqlException(Error{sqlstate::kBusy,
                            "other commands and reads hold this node's share of memory_limit",
                            "retry_after_ms=1000"});
}

}  // namespace quorate
