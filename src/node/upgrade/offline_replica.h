#pragma once

#include "execution/engine.h"

namespace quorate::node {

// A command had other effects than its entry in the log records.
class ReplayError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// Executes log batches on a state directory that no node has open. Not thread-safe.
//
// An earlier release's state is migrated after the last of that release's commands, where the cluster
// migrated it. The result of a migration depends on the rows.
class OfflineReplica {
 public:
  // `on_replayed` gets the last index of each batch that was reproduced, and may throw. Without
  // `accepts_new_translations`, each definition must get the text that the earlier release stored.
  OfflineReplica(std::filesystem::path directory, std::function<void(Index)> on_replayed,
                 std::optional<execution::Engine::Salvage> salvage = std::nullopt,
                 bool accepts_new_translations = true);

  // The end of the last batch that was passed, or else the checkpoint.
  LogPosition get_position() const { return position_; }
  // A copy's records may be ahead of its pages. The state is consistent from this index on.
  Index get_first_consistent_index() { return engine_->get_replica().get_first_consistent_index(); }
  const storage::RecordStore& get_records() { return engine_->get_replica().get_record_store(); }
  int64_t read_request_horizon_ms() {
    return engine_->get_replica().get_records().read_stored_request_horizon_ms();
  }

  // Whether the state still has the definitions of 279b3df. The next method requires that.
  bool has_untyped_state() const;
  // Makes the migration that of a cluster on which 2843095 ran without logging a command.
  void assume_intermediate_release() { has_intermediate_release_ = true; }

  // `batch` must follow get_position. Blocks while many batches are queued. Throws ReplayError, after which
  // get_position is the end of the last batch that was reproduced. Commands after `last_index` are left out.
  void replay_batch(Batch batch, std::optional<Index> last_index = std::nullopt);
  // Waits until all batches have been executed. Throws as replay_batch does.
  void finish_replay();
  // Makes the pages and records durable at get_position, with the current semantics. Throws CorruptionError
  // if that is not consistent.
  void write_checkpoint();

 private:
  void open_engine();
  void wait_for_checkpoint();
  void migrate_to_version(uint32_t version);
  void poll_until(absl::FunctionRef<bool()> is_done);

  const std::filesystem::path directory_;
  const std::function<void(Index)> on_replayed_;
  const std::optional<execution::Engine::Salvage> salvage_;
  const bool accepts_new_translations_;
  bool has_intermediate_release_ = false;
  const Semantics initial_semantics_;  // Of the checkpoint before any migration.
  uint32_t semantics_version_;         // Of the state that the engine has open.
  std::optional<execution::Engine> engine_;
  LogPosition position_;
  LogPosition replayed_position_;
};

}  // namespace quorate::node
