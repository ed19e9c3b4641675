#pragma once

#include <filesystem>
#include <mutex>
#include <span>

#include "consensus/cluster_id.h"
#include "storage/log/log.h"

namespace quorate::node {

// Files that a node no longer uses, but that may hold the last copy of some data. Each incident has its own
// subdirectory, which is deleted only on proof that the node holds all of its contents again. Thread-safe.
class Quarantine {
 public:
  // The last entry that an incident's files can hold.
  struct HistoryEnd {
    consensus::ClusterId cluster_id;
    LogPosition position;
  };

  Quarantine(FileSystem& file_system, std::filesystem::path directory)
      : file_system_(file_system), directory_(std::move(directory)) {}

  // Moves those of `paths` that exist into a new incident. A call after a crash continues that incident, and
  // keeps its first `end`. Without an `end`, only an operator deletes the files.
  void move_files(std::span<const std::filesystem::path> paths, const std::optional<HistoryEnd>& end) const;

  bool has_incident(const std::string& name) const { return file_system_.has_file(directory_ / name); }
  // Copies `paths` into an incident that only an operator deletes.
  void copy_files(std::span<const std::filesystem::path> paths, const std::string& name) const;
  // Copies the batches of `log` after `index`, which ends a batch, into an incident, as a log of their own.
  // `log` must not change meanwhile.
  void copy_log_tail(const storage::Log& log, Index index, consensus::ClusterId cluster_id,
                     const std::string& name) const;

  // Deletes the incidents whose end is a committed entry of `log`. Returns whether a later `commit_index` may
  // allow it to delete more.
  bool remove_recovered_incidents(consensus::ClusterId cluster_id, const storage::Log& log,
                                  Index commit_index) const;

 private:
  std::filesystem::path begin_copy() const;
  void write_history_end(const std::filesystem::path& incident, const HistoryEnd& end) const;
  void complete_incident(const std::filesystem::path& source, const std::string& name) const;
  std::optional<HistoryEnd> read_history_end(const std::filesystem::path& incident) const;

  FileSystem& file_system_;
  const std::filesystem::path directory_;
  mutable std::mutex mutex_;  // Held while `directory_` changes.
};

}  // namespace quorate::node
