// What a core is started with.
#pragma once

#include <algorithm>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "consensus/message.h"

namespace quorate::consensus {

struct Options {
  // `nodes` must list `node_name`.
  const NodeConfig& get_own_config() const { return *std::ranges::find(nodes, node_name, &NodeConfig::name); }

  std::string node_name;
  std::vector<NodeConfig> nodes;  // Of the cluster file. The log's membership overrides them.
  bool allow_single_site = false;
  std::optional<std::string> preferred_master_site;
  // If false, a disk that no Witness agrees with is trusted only by an operator.
  bool trusts_disks_after_outage = false;
  // From this wall time on, empty nodes form a cluster only with an operator's permission.
  std::optional<uint64_t> formation_deadline_ms;
  uint64_t random_seed = 0;  // Must differ between nodes and between starts.

  // Sends each batch to every voter instead of once to each remote site, and lets a site's voters forward to
  // each other. That saves the relay's hop and the wait for a failed relay, but multiplies traffic between
  // sites by a site's voter count, so it is off. Turn it on for lossy links that block UDP and have bandwidth
  // to spare. See journal/replication-fan-out.md.
  bool sends_to_each_voter = false;

  // Followers send their votes to every voter, not only to the master and within their site. While a voter is
  // down, that saves some sites the detour through the master: 5 ms of 50 in three sites of two voters. It is
  // off because it more than doubles the messages for each batch. Turn it on for five or more sites,
  // and on all nodes alike: the master's read indexes depend on it. See journal/shared-votes.md.
  bool shares_votes_between_sites = false;

  size_t max_unvoted_bytes = 8 * kMiB;   // Sent to one follower. One batch may exceed it.
  size_t max_append_bytes = 512 * kKiB;  // In one Append. One batch may exceed it.
  size_t log_tail_bytes = 32 * kMiB;     // Flushed batches kept in memory.

  // What a snapshot costs besides its bytes: a checkpoint at the source, and a restart.
  Duration snapshot_overhead = std::chrono::seconds(5);
  uint64_t min_replay_sample_count = 32;  // Entries to replay before extrapolating their cost.
  // For `formation_deadline_ms`, Resumption::time_ms and Core::get_quorum_time_ms.
  std::function<uint64_t()> get_wall_time_ms = [] { return 0; };
};

// What a process passes to its successor when it restarts itself. It must pass in memory, never on disk: only
// that proves that no old copy replaced the disk in between, so that the recovery so far still holds.
struct RestartState {
  Incarnation first_incarnation;  // That of the last start without a RestartState.
  Incarnation incarnation;
  bool is_recovered = false;
  std::optional<LogPosition> recovery_target;  // Set if the peers' replies had sufficed.
  Index commit_index;                          // The node serves no state older than this.
  bool needs_read_index = false;               // See Context.
  std::optional<LogShape> accepted_log;        // Set while an operator's TrustDisk lasts.
};

// What the driver found on disk. It has flushed and executed the whole log, or else calls
// on_execution_refused before anything else.
struct InitialState {
  std::optional<DurableState> durable_state;  // nullopt in an empty data directory.
  // The log has lost flushed batches, or the directory is detectably a copy. The driver must keep
  // reporting that until it has stored the first Output's durable_state.
  bool has_lost_data = false;
  // Data that may have committed is known to be missing, which is not so for a mere copy. The driver reports
  // that at every start, until the node has recovered or an operator has accepted the loss.
  bool has_lost_commits = false;
  // The directory may be a copy from before a voter was added to a single site. Counts as `has_lost_commits`.
  bool may_predate_growth = false;
  // These two are set by apply_witness.
  bool is_witnessed =
      false;  // The disk is as this machine's last run left it, and that run had recovered with it.
  LogPosition missing_position;         // One that this node has flushed, and that the log lacks.
  bool has_installed_snapshot = false;  // At this start.
  std::optional<RestartState> restart_state;
  bool has_member_marker = false;  // A record outside the directory shows that it has held commits.
  ClusterId marker_cluster_id;     // That record's, if it was written under this cluster file. Otherwise 0.
  LogPosition idle_commit;         // A commit that the log may not record, or that it lacks.
  // As storage::Log reports it. An empty log starts and ends at the checkpoint.
  LogShape log;
  // The last kMembership batch that the checkpoint covers, if any, then all later ones of the log.
  std::vector<Batch> membership_batches;
  // Known to be committed: the greater of the checkpoint's index and the last batch's commit_index.
  // It is the end of a batch, from log.start to log.end.
  Index commit_index;
  // For each peer whose link came up while the log was executed, how long ago that last happened.
  std::map<NodeId, Duration> connection_ages;
};

}  // namespace quorate::consensus
