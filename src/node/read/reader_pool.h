#pragma once

#include <deque>

#include "execution/replica.h"
#include "execution/worker_pool.h"
#include "node/database.h"
#include "node/read/block_permits.h"
#include "node/write/sequence_cache.h"

namespace quorate::node {

// The threads and SQLite connections that serve reads and interactive blocks. A slow statement needs a
// permit, and there are more threads than permits, so short ones always find a thread. Thread-safe.
class ReaderPool final : public TaskQueue {
 public:
  ReaderPool(execution::Replica& replica, SequenceCache& sequences, sql::ActivitySource& activity);

  ~ReaderPool() override { open_blocks_.drop_waiters(); }  // A queued task would pass its permit on to them.

  // A connection has one task at a time, which bounds the queue.
  void post(Callback<> task) override;
  // Call about every millisecond, on one thread.
  void poll();

  // Opens the committed snapshot, which must satisfy `request` already. See Database::begin_local.
  void begin_transaction(SnapshotRequest request, Callback<LocalTransactionOrError> on_ready);

 private:
  class Transaction;
  struct ReleasePermit {
    void operator()(BlockPermits* permits) const { permits->release(); }
  };
  using BlockPermit = std::unique_ptr<BlockPermits, ReleasePermit>;

  // The executor that a thread has used last. A few threads may share one slot.
  struct alignas(storage::kCacheLineBytes) ExecutorSlot {
    AdaptiveMutex mutex;
    std::unique_ptr<sql::Executor> executor;
  };

  bool run_task();
  LocalTransactionOrError open_transaction(SnapshotRequest request, BlockPermit permit);
  // Of a snapshot that has at least `schema_version`. Throws SqlException.
  std::shared_ptr<const sql::CurrentPrivileges> get_privileges(const std::string& user,
                                                               uint64_t schema_version, Interrupt interrupt);
  ExecutorSlot& get_executor_slot();
  std::unique_ptr<sql::Executor> take_executor();
  void return_executor(std::unique_ptr<sql::Executor> executor);
  size_t get_max_idle_executor_count() const;
  void remove_surplus_executor();

  execution::Replica& replica_;
  SequenceCache& sequences_;
  sql::ActivitySource& activity_;

  // The holder of the last permit gets the error of the limit.
  BlockPermits open_blocks_{limits::kMaxOpenTransactionCount + 1};

  AdaptiveMutex mutex_;
  std::deque<Callback<>> tasks_;
  std::atomic<size_t> task_count_ = 0;
  std::vector<std::unique_ptr<sql::Executor>> idle_executors_;
  std::array<ExecutorSlot, 16> executor_slots_;
  std::atomic<size_t> open_transaction_count_ = 0;

  // The open blocks of one user share them.
  AdaptiveMutex privileges_mutex_;
  uint64_t privileges_schema_version_ = 0;
  std::map<std::string, std::shared_ptr<const sql::CurrentPrivileges>> privileges_by_user_;

  PermitQueue slow_reads_;
  PermitQueue slow_block_statements_;
  PermitQueue memory_retries_{1};  // For the reads that found the working memory pool full.
  TimePoint next_expiry_at_;       // Only poll uses it.

  execution::WorkerPool workers_;
};

}  // namespace quorate::node
