#pragma once

#include <deque>

#include "execution/replica.h"
#include "execution/worker_pool.h"
#include "node/database.h"
#include "node/write/sequence_cache.h"

namespace quorate::node {

// The threads and SQLite connections that serve reads and interactive blocks. Thread-safe.
class ReaderPool {
 public:
  ReaderPool(execution::Replica& replica, SequenceCache& sequences);

  // A connection has one task at a time, which bounds the queue.
  void post(Callback<> task);
  // Call about every millisecond.
  void poll() { workers_.wake_workers(); }

  // Opens the committed snapshot. Runs on a reader thread.
  LocalTransactionOrError begin_transaction(Interrupt interrupt);

 private:
  class Transaction;

  bool run_task();
  void return_executor(std::unique_ptr<sql::Executor> executor);

  execution::Replica& replica_;
  SequenceCache& sequences_;

  AdaptiveMutex mutex_;
  std::deque<Callback<>> tasks_;
  std::atomic<size_t> task_count_ = 0;
  std::vector<std::unique_ptr<sql::Executor>> idle_executors_;
  size_t open_transaction_count_ = 0;

  execution::WorkerPool workers_;
};

}  // namespace quorate::node
