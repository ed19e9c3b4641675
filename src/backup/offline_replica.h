#pragma once

#include "backup/progress.h"
#include "execution/engine.h"

namespace quorate::backup {

// A command had other effects than its entry in the log records.
class ReplayError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Executes log batches on a state directory that no node has open. Not thread-safe.
class OfflineReplica {
 public:
  // First upgrades a state that has other semantics.
  explicit OfflineReplica(const std::filesystem::path& directory);

  // The end of the last batch that was passed, or else the checkpoint.
  LogPosition get_position() const { return position_; }
  // A copy's records may be ahead of its pages. The state is consistent from this index on.
  Index get_first_consistent_index() { return engine_.get_replica().get_first_consistent_index(); }
  const storage::RecordReader& get_records() { return engine_.get_replica().get_record_store(); }
  int64_t read_request_horizon_ms() {
    return engine_.get_replica().get_records().read_stored_request_horizon_ms();
  }

  // `batch` must follow get_position. Blocks while many batches are queued. Throws ReplayError, after which
  // get_position is the end of the last batch that was reproduced.
  void replay_batch(Batch batch);
  // Waits until all batches have been executed. Throws as replay_batch does.
  void finish_replay();
  // Makes the pages and records durable at get_position. Throws CorruptionError if that is not consistent.
  void write_checkpoint();

 private:
  void poll_until(absl::FunctionRef<bool()> is_done);

  execution::Engine engine_;
  LogPosition position_;
  LogPosition replayed_position_;
  ProgressReporter progress_;
};

}  // namespace quorate::backup
