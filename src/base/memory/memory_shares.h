// How a node divides its memory_limit. docs/limits.md describes each share.
#pragma once

#include <algorithm>

#include "base/limits.h"

namespace quorate {

struct MemoryShares {
  constexpr explicit MemoryShares(size_t memory_limit_bytes) : limit_bytes(memory_limit_bytes) {}

  // For code, threads and buffers of a fixed size.
  static constexpr size_t kFixedBytes = 160 * kMiB;
  static_assert(kFixedBytes < limits::kMinMemoryLimitBytes);
  // The translator's memory for each token of a statement.
  static constexpr size_t kBytesPerToken = 200;

  size_t limit_bytes;

  // The four large shares. What they leave is for the smaller ones, and for the allocator's slack.
  size_t page_cache_bytes = (limit_bytes - kFixedBytes) / 100 * 55;
  size_t record_cache_bytes = (limit_bytes - kFixedBytes) / 100 * 15;
  size_t working_bytes = limit_bytes / 8;  // Of all executions, with their results until these are rendered.
  size_t client_bytes = limit_bytes / 8;   // Of all connections.
  // Results of writes that wait for their commit or their client. They mostly count in the last two shares
  // too.
  size_t waiting_result_bytes = limit_bytes / 4;

  // What one command or read may have. A node holds several copies of a command at once.
  size_t max_working_bytes = std::min(working_bytes, limits::kMaxWorkingMemoryBytes);
  size_t max_command_bytes = std::min(limit_bytes / 32, limits::kMaxCommandBytes);
  size_t max_token_count = std::min(max_working_bytes / kBytesPerToken, limits::kMaxStatementTokens);

  // A TLS connection takes 23 KiB that `client_bytes` does not count.
  size_t max_connection_count = std::min(limit_bytes / (96 * kKiB), limits::kMaxConnectionCount);

  // Queues and small caches.
  // With one more command, all must fit the queue of the link to the master, since a reconnection resends
  // them.
  size_t outstanding_write_bytes =
      std::min(limit_bytes / 64, limits::kMaxPeerQueueBytes - 2 * limits::kMaxCommandBytes);
  size_t outstanding_write_count = std::max(limit_bytes / (128 * kKiB), limits::kOutstandingWriteCountFloor);
  size_t master_queue_bytes = limit_bytes / 16;
  size_t log_tail_bytes = std::min(limit_bytes / 32, 32 * kMiB);
  size_t idle_executor_count = std::min<size_t>(limit_bytes / (8 * kMiB), 256);
  // Enough for the uncommitted page versions of a burst that starts at once.
  size_t heap_reserve_bytes = std::min(limit_bytes / 32, 128 * kMiB);

  // node::MemoryGuard acts once the resident size is this close to `limit_bytes`.
  size_t margin_bytes = std::max(limit_bytes / 8, 64 * kMiB);
};

namespace memory_shares_detail {
inline constinit MemoryShares process_shares(limits::kDefaultMemoryLimitBytes);
}  // namespace memory_shares_detail

// The shares of this process.
inline const MemoryShares& get_memory_shares() {
  return memory_shares_detail::process_shares;
}

// Call before any other thread starts.
inline void set_memory_limit(size_t limit_bytes) {
  memory_shares_detail::process_shares = MemoryShares(limit_bytes);
}

}  // namespace quorate
