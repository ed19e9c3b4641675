#pragma once

#include "execution/engine.h"
#include "node/upgrade/upgrade_program.h"

namespace quorate::node {

// Executes log batches on a state directory that no node has open. Not thread-safe.
//
// An earlier release's state is migrated after the last of that release's commands, where the cluster
// migrated it. An upgrade program executes those commands. Without it, only a state and commands of
// version 4 or 5 are accepted: the state is migrated first, and the commands must keep their digests.
class OfflineReplica {
 public:
  // `on_progress` gets the end of the last reproduced batch, also during a long command, and may throw.
  // Without `accepts_new_translations`, each definition must get the text that 2843095 stored.
  OfflineReplica(std::filesystem::path directory, std::function<void(Index)> on_progress,
                 std::optional<execution::Engine::Salvage> salvage = std::nullopt,
                 bool accepts_new_translations = true);

  // The end of the last batch that was passed, or else the checkpoint.
  LogPosition get_position() const { return position_; }
  // These three require a state of this release.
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
  void migrate_state();
  bool is_for_upgrade_program(const Batch& batch) const;
  void start_upgrade_program(uint32_t version);
  void finish_upgrade_program();
  void send_request(const upgrade_protocol::Request& request);
  void send_batch(const Batch& batch, std::optional<Index> last_index);
  void poll_until(absl::FunctionRef<bool()> is_done);

  const std::filesystem::path directory_;
  const std::function<void(Index)> on_progress_;
  const std::optional<execution::Engine::Salvage> salvage_;
  const bool accepts_new_translations_;
  bool has_intermediate_release_ = false;
  const storage::CheckpointMetadata initial_checkpoint_;
  // An earlier release's state has neither until its first command, and never both.
  std::optional<UpgradeProgram> upgrade_program_;
  std::optional<execution::Engine> engine_;
  std::vector<Batch> deferred_memberships_;  // The batches that precede that command.
  LogPosition position_;
  LogPosition replayed_position_;
  uint64_t foreign_step_count_ = 0;  // Of the process, when `engine_` was opened.
};

}  // namespace quorate::node
