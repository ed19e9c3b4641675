#pragma once

#include <algorithm>
#include <filesystem>
#include <vector>

#include "base/batch.h"
#include "base/file.h"

namespace quorate::execution {

// The log entries whose replay crashed the last runs of this node. Thread-safe.
class CrashHistory {
 public:
  CrashHistory(FileSystem& file_system, const std::filesystem::path& directory);

  // How often the entry crashed earlier runs.
  int64_t count_crashes(LogPosition position) const { return std::ranges::count(positions_, position); }
  // Call at most once: the process must then restart.
  void record_crash(LogPosition position) const;

 private:
  FileSystem& file_system_;
  const std::filesystem::path path_;
  std::vector<LogPosition> positions_;
};

}  // namespace quorate::execution
