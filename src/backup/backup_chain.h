#pragma once

#include "backup/manifest.h"

namespace quorate::backup {

// A backup, with the incremental ones before it back to a full one.
class BackupChain {
 public:
  // Looks for each base in `base_directories`, and then where it was relative to its successor. Throws
  // StorageError if one is missing or damaged.
  BackupChain(const std::filesystem::path& directory,
              std::span<const std::filesystem::path> base_directories);

  // Of the last backup.
  const Manifest& get_manifest() const { return backups_.back().manifest; }
  bool is_incremental() const { return backups_.size() > 1; }
  uint64_t get_total_bytes() const;

  // Writes the last backup's state durably to the new `output_directory`, and checks each file on the way.
  // Uses a sibling of that directory for one incremental backup at a time.
  void write_state(const std::filesystem::path& output_directory) const;

 private:
  struct Backup {
    std::filesystem::path directory;
    Manifest manifest;
  };

  static Backup find_base(const Backup& backup, std::span<const Backup> candidates);

  std::vector<Backup> backups_;  // The full one first.
};

}  // namespace quorate::backup
