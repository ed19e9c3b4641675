#pragma once

#include "execution/replica.h"
#include "node/read/permit_queue.h"
#include "sql/result_stream.h"
#include "storage/loading/scan_detector.h"

namespace quorate::node {

// A suspended query, with the SQLite connection on which it began and a share of its transaction's snapshot.
// It holds a thread only during read_batch, and does not depend on what becomes of that transaction.
class QueryStream final : public sql::ResultStream, private sql::Environment {
 public:
  struct Host {
    storage::PageStore& store;
    PermitQueue& slow_permits;  // A batch that takes long needs one.
    Callback<std::unique_ptr<sql::Executor>> return_executor;
  };

  // Returns the memory for a stream whose first batch takes `batch_bytes`, or null if the pool lacks it.
  static std::unique_ptr<MemoryLease> try_lease_memory(size_t batch_bytes);

  // `executor` has a suspended query. Its transaction goes on from `suspended`, on another executor.
  QueryStream(Host host, execution::CommittedSnapshot snapshot, std::unique_ptr<sql::Executor> executor,
              std::unique_ptr<MemoryLease> lease, sql::SuspendedTransactionPointer& suspended);
  ~QueryStream() override { close_query(); }

  // Adjusts the lease to the query and its last batch. Throws 53000 if the pool lacks the memory.
  void update_lease(std::span<const sql::Value> batch);
  bool read_batch(std::vector<sql::Value>& values, const Interrupt& interrupt) override;
  bool has_lease_contended_since(TimePoint start) const override { return lease_->is_contended_since(start); }

 private:
  void close_query();

  bool is_local() const override { return true; }
  int64_t get_time_us() override { return get_wall_time_us(); }
  sql::RandomSeed get_random_seed() override { return execution::generate_random_seed(); }
  int64_t draw_sequence_value(std::string_view name) override;
  std::optional<std::string> read_record(std::string_view key) override { return records_->read_record(key); }
  std::vector<storage::Record> scan_records(std::string_view begin, std::string_view end,
                                            size_t max_count) override {
    return records_->scan_records(begin, end, max_count);
  }
  void check_interrupt() override;

  Host host_;
  std::shared_ptr<const storage::RecordReader> records_;
  storage::PageTransaction pages_;
  std::unique_ptr<sql::Executor> executor_;  // Null after the last batch or an error.
  std::unique_ptr<MemoryLease> lease_;
  storage::ScanDetector scan_detector_;
  std::optional<Error> error_;

  // Of the running batch.
  Interrupt interrupt_;
  TimePoint started_at_;
  bool has_permit_ = false;
};

}  // namespace quorate::node
