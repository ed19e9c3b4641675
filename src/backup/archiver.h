#pragma once

#include <boost/interprocess/sync/file_lock.hpp>
#include <map>

#include "backup/archive_segment.h"
#include "backup/cluster_client.h"

namespace quorate::backup {

// Copies a cluster's committed log into an archive. It resumes after the last segment, and starts an empty
// archive at the oldest batch that a current node has. Not thread-safe.
class Archiver {
 public:
  // Locks `directory`. Throws ConfigError if another archiver has, TransferError if no node answers, and
  // StorageError if the archive is another cluster's.
  Archiver(const ClusterConfig& config, const std::filesystem::path& directory);

  // Archives all that was acknowledged before the call. If its source fails, it logs that and returns false,
  // and the next call takes another. The time between calls is the resolution of a restore to a time. Throws
  // StorageError, also if the cluster or its log no longer continues the archive.
  bool archive_new_batches();
  // Why the last call that returned false did so.
  const std::string& get_last_error() const { return last_error_; }
  // Whether this instance has skipped batches that no node had.
  bool has_gap() const { return has_gap_; }
  // Connects again if `config` has other secrets or nodes.
  void update_config(const ClusterConfig& config);

 private:
  // Returns the answering nodes of the archive's cluster, of which there is at least one.
  std::vector<Source> find_cluster_sources();
  const Source& choose_best_source(const std::vector<Source>& sources);
  // Moves past the batches that none of `sources` has. Throws TransferError instead while a member that may
  // have them has not answered, until `gap_deadline_`.
  void skip_gap(const std::vector<Source>& sources);
  void copy_from(const std::string& node_name);
  bool is_other_history(const node::snapshot_protocol::ReadLog::Reply& reply) const;
  [[noreturn]] void throw_lost_commits(const std::string& node_name) const;

  const std::filesystem::path directory_;
  boost::interprocess::file_lock lock_;
  ClusterConfig config_;
  std::optional<ClusterClient> cluster_;
  std::map<std::string, int> failure_counts_;  // By source, since the last success.
  std::string last_error_;
  bool has_gap_ = false;
  std::optional<TimePoint> gap_deadline_;  // Set while no source has the next batch.
  std::optional<std::string> source_name_;
  consensus::ClusterId cluster_id_;
  Index archived_index_;
  std::optional<Batch> last_batch_;  // Absent in an empty archive and after a gap.
  int64_t caught_up_time_us_ = 0;    // No later batch had committed then.
};

}  // namespace quorate::backup
