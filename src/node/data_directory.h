#pragma once

#include <atomic>
#include <boost/interprocess/sync/file_lock.hpp>
#include <filesystem>

#include "base/file.h"
#include "consensus/durable_state.h"
#include "node/quarantine.h"

namespace quorate::node {

// The layout of a node's files:
//
//   identity    the names of the cluster and the node
//   consensus   consensus::DurableState
//   log/        the log
//   state/      the checkpoint and the records
//   incoming/   a snapshot that is being received
//   restoring/  a backup that is being restored
//   complete/   a received snapshot or a restored backup, which the next start moves or applies to state/
//   outgoing/   records that are being sent as part of a snapshot
//   damaged/    see Quarantine
//
// Thread-safe.
class DataDirectory {
 public:
  // Locks `path`, and finishes any replacement of the state that an earlier run asked for. Throws
  // ConfigError if the directory is in use, belongs to another node or cluster, or is partly restored.
  DataDirectory(FileSystem& file_system, std::filesystem::path path, const std::string& cluster_name,
                const std::string& node_name);

  FileSystem& get_file_system() const { return file_system_; }
  std::filesystem::path get_log_path() const { return path_ / "log"; }
  std::filesystem::path get_state_path() const { return path_ / "state"; }
  std::filesystem::path get_incoming_path() const { return path_ / "incoming"; }
  std::filesystem::path get_restoring_path() const { return path_ / "restoring"; }
  std::filesystem::path get_outgoing_path() const { return path_ / "outgoing"; }

  std::optional<consensus::DurableState> read_consensus_state() const;
  void write_consensus_state(const consensus::DurableState& state) const;

  // Whether the log was damaged, or the directory is a copy, so that acknowledged writes may be
  // missing. Stays true across restarts until clear_data_loss.
  bool has_lost_data() const;
  void mark_data_loss() const;
  void clear_data_loss() const;

  // Whether this node has lost entries that it had flushed, and has not served since. An operator can accept
  // the loss by deleting the marker file.
  bool has_lost_commits() const;
  void mark_commit_loss() const;
  void clear_commit_loss() const;
  // Marks both kinds of loss and keeps the damaged segments, once for each damage. Call it before `log`
  // changes.
  void record_log_damage(const storage::Log& log) const;
  // Whether this node's log has never held a commit, as after a restore.
  bool is_first_log() const;
  // Marks both kinds of loss, unless is_first_log. Call it before an empty log is
  // reset to the checkpoint.
  void record_empty_log() const;
  // Copies the batches after `index`, if any, into quarantine.
  void keep_log_tail(const storage::Log& log, Index index) const;

  // Makes storage::count_damage outlast restarts, until an operator deletes the marker file. This object must
  // stay until the process ends.
  void persist_damage_count() const;

  // These take effect at the next start.
  void mark_damaged() const;
  void complete_incoming_snapshot() const { stage_state(get_incoming_path()); }
  void complete_restore() const { stage_state(get_restoring_path()); }

  bool has_installed_snapshot() const { return has_installed_snapshot_; }  // At this start.
  // Notes that the snapshot's source has damaged pages, so that the state which it replaces goes into
  // quarantine.
  void mark_incoming_snapshot_partial() const;
  // Whether the state came from such a snapshot.
  bool may_lack_pages() const;

  // Whether the state has pages from a snapshot or a correction, and has not been compared with two peers
  // since. It may repeat its source's errors.
  bool is_unconfirmed_copy() const;
  void mark_unconfirmed_copy() const;
  void mark_incoming_snapshot_unconfirmed() const;
  void clear_unconfirmed_copy() const;

  // Whether the directory is a file copy whose pages no peer has confirmed. See CopyCheck.
  bool is_unchecked_copy() const { return is_unchecked_copy_; }
  void clear_unchecked_copy() const;

  // The last index at which some node is known to have had wrong data under valid checksums, or 0. A backup
  // from up to then may hold that data.
  Index read_wrong_data_index() const;
  void record_wrong_data(Index index) const;

  const Quarantine& get_quarantine() const { return quarantine_; }

 private:
  std::optional<VersionedContents> read_state_file(const std::filesystem::path& name,
                                                   uint32_t max_version) const;
  void check_identity(const std::string& cluster_name, const std::string& node_name) const;
  std::optional<Quarantine::HistoryEnd> find_history_end() const;
  void quarantine_damaged_files() const;
  void stage_state(const std::filesystem::path& source) const;
  bool install_complete_snapshot() const;
  void create_marker(const std::filesystem::path& name) const;
  void remove_marker(const std::filesystem::path& name) const;

  FileSystem& file_system_;
  const std::filesystem::path path_;
  const Quarantine quarantine_{file_system_, path_ / "damaged"};
  boost::interprocess::file_lock lock_;
  bool has_installed_snapshot_ = false;
  mutable std::atomic<bool> is_unchecked_copy_ = false;
  mutable std::mutex wrong_data_mutex_;
};

}  // namespace quorate::node
