#pragma once

#include <boost/interprocess/sync/file_lock.hpp>

#include "backup/archive_segment.h"
#include "backup/cluster_client.h"

namespace quorate::backup {

// Copies a cluster's committed log into an archive. It resumes after the last segment, and starts an empty
// archive at the oldest batch that its source has. Not thread-safe.
class Archiver {
 public:
  // Locks `directory`. Throws ConfigError if another archiver has, TransferError if no node answers, and
  // StorageError if the archive is another cluster's.
  Archiver(const ClusterConfig& config, const std::filesystem::path& directory);

  // Archives all that was acknowledged before the call. If its source fails, it logs that and returns false,
  // and the next call takes another. The time between calls is the resolution of a restore to a time. Throws
  // StorageError, also if another cluster has replaced the archive's.
  bool archive_new_batches();

 private:
  Source find_best_source();
  void copy_from(const std::string& node_name);

  const std::filesystem::path directory_;
  boost::interprocess::file_lock lock_;
  ClusterClient cluster_;
  std::optional<std::string> source_name_;
  consensus::ClusterId cluster_id_;
  Index archived_index_;
  int64_t caught_up_time_us_ = 0;  // No later batch had committed then.
};

}  // namespace quorate::backup
