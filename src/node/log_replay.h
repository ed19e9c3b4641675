#pragma once

#include "consensus/options.h"
#include "execution/engine.h"
#include "node/data_directory.h"
#include "storage/log/log.h"

namespace quorate::node {

// Whether `log` continues a checkpoint at `position`, which is at or after its start.
bool has_position(const storage::Log& log, LogPosition position);

// Replays the log from the checkpoint at start-up, and collects what consensus starts from.
class LogReplay {
 public:
  // Resets a log that the checkpoint has overtaken. Throws CorruptionError if there is a gap between them.
  LogReplay(storage::Log& log, execution::Engine& engine, const DataDirectory& directory);

  // Passes more batches to the engine, if it has room. Returns true once the engine has executed them
  // all, or refuses one. Throws ConfigError if changed libraries cause that, and the node has no peer.
  bool feed_batches();

  // Returns a kMembership batch of the log's last term, or nullopt if the log is empty.
  const std::optional<Batch>& get_last_term_batch() const { return last_term_batch_; }
  Index get_start_index() const { return start_index_; }
  // Without the durable state. Complete once feed_batches has returned true.
  const consensus::InitialState& get_initial_state() const { return state_; }

 private:
  void check_library_change() const;

  storage::Log& log_;
  execution::Engine& engine_;
  const std::filesystem::path state_directory_;
  Index start_index_;
  Index fed_index_;
  consensus::InitialState state_;
  std::optional<Batch> last_term_batch_;
};

}  // namespace quorate::node
