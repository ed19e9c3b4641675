// A backup is a state directory whose pages and records are at one index, and a manifest of its files. An
// incremental backup is a node/snapshot/state_delta.h instead, and names the backup that it continues.
#pragma once

#include <absl/functional/function_ref.h>

#include <filesystem>

#include "base/batch.h"
#include "base/semantics.h"
#include "consensus/cluster_id.h"
#include "dialect/command.h"
#include "storage/checkpoint/checkpoint_manifest.h"

namespace quorate::backup {

constexpr uint32_t kBackupFormatVersion = 3;

struct BackupFile {
  std::string path;  // Within the backup.
  uint64_t size_bytes = 0;
  sql::Digest checksum{};  // XXH3-128.
};

struct BaseReference {
  uint64_t manifest_hash = 0;
  LogPosition position;
  std::string path;  // Relative to the incremental backup, when that was written.
};

// What versions 1 and 2 lack.
struct ChainLink {
  storage::CheckpointMetadata checkpoint;
  bool has_legacy_requests = false;   // See storage::LegacyRequests.
  std::optional<BaseReference> base;  // Of an incremental backup.
};

struct Manifest {
  consensus::ClusterId cluster_id;  // 0 for an imported SQLite file.
  LogPosition position;
  int64_t time_us = 0;  // No command in the backup committed later.
  std::vector<BackupFile> files;
  Semantics semantics;  // Of the checkpoint.
  std::optional<ChainLink> link;

  uint64_t get_total_bytes() const;
  uint64_t compute_hash() const;
  const BaseReference* find_base() const { return link && link->base ? &*link->base : nullptr; }
};

// It is read once, since its name may come to mean another backup while the delta is copied.
struct BaseBackup {
  std::filesystem::path directory;  // Without symbolic links.
  Manifest manifest;
};

using InconsistencyHandler = std::function<void(const std::string& description)>;
[[noreturn]] void throw_inconsistency(const std::string& description);

// Has `write_state` fill `directory`, verifies that state and writes its manifest. `directory` must be
// missing or empty, and after an exception it is so again. The manifest's time is no earlier than the one
// that `write_state` returns, in microseconds. If it writes a delta, that is from `base`. A backup with
// inconsistent b-trees stays unless `on_inconsistency` throws.
Manifest write_backup(const std::filesystem::path& directory,
                      absl::FunctionRef<int64_t(const std::filesystem::path&)> write_state,
                      const std::optional<BaseBackup>& base = std::nullopt,
                      const InconsistencyHandler& on_inconsistency = throw_inconsistency);

// Throws StorageError if `directory` is not a complete backup in a format that this release reads.
Manifest read_manifest(const std::filesystem::path& directory);
// Likewise, but the backup's other files need not be present.
Manifest read_manifest_alone(const std::filesystem::path& directory);

// Throws CorruptionError if a file differs from its entry in `manifest`. With `copy_directory`, also copies
// the bytes that it checks there, durably.
void check_backup_files(const std::filesystem::path& directory, const Manifest& manifest,
                        const std::optional<std::filesystem::path>& copy_directory = std::nullopt);

}  // namespace quorate::backup
