#pragma once

#include <algorithm>
#include <filesystem>
#include <vector>

#include "base/batch.h"
#include "base/file.h"
#include "execution/entry.h"

namespace quorate::execution {

// The log entries and jobs that crashed the last runs of this node. Thread-safe.
class CrashHistory {
 public:
  CrashHistory(FileSystem& file_system, const std::filesystem::path& directory);

  // Stands for every announcement of a command, since each new master announces it at another position.
  static LogPosition make_announcement_key(CommandId id) {
    return {Index{id.number}, Term{~id.origin.value}};
  }

  // How often the entry crashed earlier runs.
  int64_t count_crashes(LogPosition position) const { return std::ranges::count(positions_, position); }
  bool has_job_crashed(uint64_t job_id) const { return count_crashes(make_job_position(job_id)) > 0; }
  // Call one of these at most once: the process must then restart.
  void record_crash(LogPosition position) const;
  void record_job_crash(uint64_t job_id) const { record_crash(make_job_position(job_id)); }

 private:
  // No entry has term 0.
  static LogPosition make_job_position(uint64_t job_id) { return {Index{job_id}, Term{}}; }

  FileSystem& file_system_;
  const std::filesystem::path path_;
  std::vector<LogPosition> positions_;
};

}  // namespace quorate::execution
