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
  // `retry_job` keeps a job's ID, but gives it another `enqueued_at_us`.
  bool has_job_crashed(uint64_t job_id, int64_t enqueued_at_us) const {
    return count_crashes(make_job_position(job_id, enqueued_at_us)) > 0;
  }
  // Whether the previous run has called allow_retry.
  bool can_retry(LogPosition position) const { return count_crashes(make_retry_key(position)) > 0; }
  // Lets later runs execute the entry, until it crashes again.
  void allow_retry(LogPosition position) const { record_crash(make_retry_key(position)); }
  // Call one of these at most once: the process must then restart.
  void record_crash(LogPosition position) const;
  void record_job_crash(uint64_t job_id, int64_t enqueued_at_us) const {
    record_crash(make_job_position(job_id, enqueued_at_us));
  }

 private:
  // No entry has so high a term or index.
  static LogPosition make_job_position(uint64_t job_id, int64_t enqueued_at_us) {
    return {Index{job_id}, Term{~static_cast<uint64_t>(enqueued_at_us)}};
  }
  static LogPosition make_retry_key(LogPosition position) {
    return {Index{position.index.value | uint64_t{1} << 63}, position.term};
  }

  FileSystem& file_system_;
  const std::filesystem::path path_;
  std::vector<LogPosition> positions_;
};

}  // namespace quorate::execution
