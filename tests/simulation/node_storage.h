#pragma once

#include <optional>
#include <variant>
#include <vector>

#include "consensus/options.h"
#include "consensus/output.h"
#include "storage/log/log.h"

namespace quorate::simulation {

// Stands in for the database file: the state of the simulated database is just its log position.
struct Checkpoint {
  LogPosition position;
  std::optional<Batch> membership_batch;
};

using LogOperation = std::variant<consensus::TruncateLog, consensus::WriteBatch>;

// A node's open data directory: the production log, the durable state and the checkpoint.
class NodeStorage {
 public:
  explicit NodeStorage(FileSystem& file_system);

  // Returns what the core starts with, and the batches after the checkpoint in `batches`.
  consensus::InitialState recover_state(std::vector<Batch>& batches);
  void store_durable_state(const consensus::DurableState& state);
  void apply_operations(const std::vector<LogOperation>& operations);
  void store_checkpoint(Checkpoint checkpoint);
  void trim_log();

  const Checkpoint& get_checkpoint() const { return checkpoint_; }
  const storage::Log& get_log() const { return log_; }
  consensus::LogShape get_log_shape() const {
    return {log_.get_start(), log_.get_term_starts(), log_.get_end()};
  }

 private:
  FileSystem& file_system_;
  storage::Log log_;
  Checkpoint checkpoint_;
};

}  // namespace quorate::simulation
