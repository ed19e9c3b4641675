#pragma once

#include <atomic>

#include "base/error.h"
#include "base/limits.h"
#include "base/memory/memory_exhaustion.h"
#include "base/metrics.h"
#include "base/sqlstate.h"

namespace quorate::pgwire {

// The bytes that all connections hold together. Thread-safe.
struct ClientMemoryBudget {
  explicit ClientMemoryBudget(size_t total_limit_bytes) : limit_bytes(total_limit_bytes) {}

  const size_t limit_bytes;
  std::atomic<size_t> used_bytes = 0;
  std::atomic<size_t> account_count = 0;
  prometheus::Gauge& gauge =
      metrics::get_gauge("quorate_client_memory_bytes", "Memory that client connections hold");
};

// One connection's part of a ClientMemoryBudget. Not thread-safe.
class MemoryAccount {
 public:
  explicit MemoryAccount(ClientMemoryBudget& budget) : budget_(budget) { ++budget_.account_count; }
  MemoryAccount(const MemoryAccount&) = delete;
  ~MemoryAccount() {
    set_bytes(0);
    --budget_.account_count;
  }

  // Rounds down, so that the shared counter is rarely written.
  void set_bytes(size_t bytes) {
    constexpr size_t kGranularityBytes = 8 * kKiB;
    bytes -= bytes % kGranularityBytes;
    if (bytes != bytes_) budget_.gauge.Set(static_cast<double>(budget_.used_bytes += bytes - bytes_));
    bytes_ = bytes;
  }

  // Adds to the account until the next set_bytes. Throws SqlException (53000) if the budget has no room.
  void reserve_bytes(size_t bytes) {
    // The account's own bytes are left out, or a request near the limit could never succeed.
    if (budget_.used_bytes - bytes_ + bytes > budget_.limit_bytes || check_memory_exhausted()) {
      throw SqlException(
          Error{sqlstate::kBusy, "clients hold their whole share of memory_limit", "retry_after_ms=1000"});
    }
    set_bytes(bytes_ + bytes);
  }

  bool is_budget_exceeded() const { return budget_.used_bytes > budget_.limit_bytes; }
  size_t get_limit_bytes() const { return budget_.limit_bytes; }

  // Whether the budget is exceeded and this account holds more than an equal share of it. If such accounts
  // stop growing, the total stays below twice the limit. While the process's memory is exhausted, every large
  // account is over the limit.
  bool is_over_limit() const {
    if (bytes_ > limits::kMaxUnsentReplyBytes && is_memory_exhausted()) return true;
    return bytes_ != 0 && is_budget_exceeded() && bytes_ > budget_.limit_bytes / budget_.account_count;
  }

 private:
  ClientMemoryBudget& budget_;
  size_t bytes_ = 0;
};

}  // namespace quorate::pgwire
