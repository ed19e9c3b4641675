#pragma once

#include "backup/cluster_client.h"
#include "backup/progress.h"
#include "node/snapshot/snapshot_receiver.h"
#include "node/upgrade/offline_replica.h"

namespace quorate::backup {

// A local copy of a running node's state: a snapshot, which can be rolled forward with the node's log.
// Methods block, with a timeout on each wait for the node, and throw TransferError, ReplayError or
// StorageError. Not thread-safe.
class NodeCopy {
 public:
  // The copy in `directory` will be no older than `min_index`.
  NodeCopy(ClusterClient& cluster, const Source& source, std::filesystem::path directory, Index min_index,
           node::SnapshotClient::Options options);

  // Call one of these three, once.
  void copy_state();
  void copy_pages();
  // Returns nullopt, and writes nothing, if the node does not know what has changed since `base`.
  std::optional<Index> copy_delta(const node::snapshot_protocol::DeltaBase& base);

  // These two require copy_state.
  node::OfflineReplica& get_replica() { return *replica_; }
  // Brings the files to exactly `index`, which is committed, ends a batch and is consistent.
  void roll_forward(Index index);
  // Returns the later of the source's clock and a quorum's.
  int64_t read_cluster_time_us();

 private:
  // Throws StorageError unless `id` is that of the cluster in which the copy began.
  void check_cluster_id(consensus::ClusterId id) const;
  node::snapshot_protocol::SourceState describe_source();
  void wait_for_commit(Index index);
  void run_transfer(absl::FunctionRef<void(node::SnapshotReceiver&)> transfer);
  // Returns at least one batch.
  std::vector<Batch> read_log(Index first_index);

  const Source source_;
  const std::filesystem::path directory_;
  const Index min_index_;
  node::SnapshotClient session_client_;
  node::SnapshotClient client_;  // For the requests that need no session.
  std::optional<node::OfflineReplica> replica_;
};

}  // namespace quorate::backup
