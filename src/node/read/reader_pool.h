#pragma once

#include <deque>

#include "execution/replica.h"
#include "execution/worker_pool.h"
#include "node/database.h"
#include "node/read/permit_queue.h"
#include "node/write/sequence_cache.h"

namespace quorate::node {

// The threads and SQLite connections that serve reads and interactive blocks. A slow statement needs a
// permit, and there are more threads than permits, so short ones always find a thread. Thread-safe.
class ReaderPool final : public TaskQueue {
 public:
  ReaderPool(execution::Replica& replica, SequenceCache& sequences);

  // A connection has one task at a time, which bounds the queue.
  void post(Callback<> task) override;
  // Call about every millisecond, on one thread.
  void poll();

  // Opens the committed snapshot in a task of `queue`, or of the pool if it is null. See
  // Database::begin_local.
  void begin_transaction(SnapshotUse use, Interrupt interrupt, TaskQueue* queue,
                         Callback<LocalTransactionOrError> on_ready);

 private:
  class Transaction;

  bool run_task();
  LocalTransactionOrError open_transaction(SnapshotUse use, Interrupt interrupt);
  void return_executor(std::unique_ptr<sql::Executor> executor);

  execution::Replica& replica_;
  SequenceCache& sequences_;

  AdaptiveMutex mutex_;
  std::deque<Callback<>> tasks_;
  std::atomic<size_t> task_count_ = 0;
  std::vector<std::unique_ptr<sql::Executor>> idle_executors_;
  size_t open_transaction_count_ = 0;

  PermitQueue slow_reads_;
  PermitQueue slow_block_statements_;
  PermitQueue memory_retries_{1};  // For the reads that found the working memory pool full.
  TimePoint next_expiry_at_;       // Only poll uses it.

  execution::WorkerPool workers_;
};

}  // namespace quorate::node
