#include "backup/backup_chain.h"

#include <algorithm>
#include <numeric>

#include "backup/progress.h"
#include "base/error.h"
#include "node/snapshot/state_delta.h"

namespace quorate::backup {

namespace fs = std::filesystem;

BackupChain::BackupChain(const fs::path& directory, std::span<const fs::path> base_directories)
    : backups_{{directory, read_manifest(directory)}} {
  std::vector<Backup> candidates;
  for (const fs::path& path : base_directories) candidates.push_back({path, read_manifest(path)});
  while (backups_.back().manifest.find_base() != nullptr)
    backups_.push_back(find_base(backups_.back(), candidates));
  std::ranges::reverse(backups_);
}

BackupChain::Backup BackupChain::find_base(const Backup& backup, std::span<const Backup> candidates) {
  const BaseReference& reference = *backup.manifest.find_base();
  const auto is_base = [&](const Backup& candidate) {
    return candidate.manifest.compute_hash() == reference.manifest_hash;
  };
  if (const auto found = std::ranges::find_if(candidates, is_base); found != candidates.end()) return *found;
  const fs::path path = fs::weakly_canonical(backup.directory / reference.path);
  if (fs::exists(path)) {
    if (Backup base{path, read_manifest(path)}; is_base(base)) return base;
  }
  throw StorageError(fmt::format(
      "{} is incremental, and its base at commit index {} is no longer in {}; name that backup with --base",
      backup.directory.string(), reference.position.index, path.string()));
}

uint64_t BackupChain::get_total_bytes() const {
  return std::transform_reduce(backups_.begin(), backups_.end(), uint64_t{0}, std::plus(),
                               [](const Backup& backup) { return backup.manifest.get_total_bytes(); });
}

void BackupChain::write_state(const fs::path& output_directory) const {
  check_backup_files(backups_.front().directory, backups_.front().manifest, output_directory);
  const fs::path next_directory = output_directory.string() + ".next";
  for (const auto& [directory, manifest] : std::span(backups_).subspan(1)) {
    report_step("applying {}, up to index {}", directory.string(), manifest.position.index);
    check_backup_files(directory, manifest, next_directory);
    node::complete_state_delta(get_posix_file_system(), next_directory, output_directory,
                               /*max_journal_bytes=*/0);
    // A crash must always leave `output_directory`, which marks an interrupted restore.
    for (const std::string& name : get_posix_file_system().list_directory(output_directory))
      fs::remove_all(output_directory / name);
    get_posix_file_system().rename_file(next_directory, output_directory);
    get_posix_file_system().flush_directory(output_directory.parent_path());
  }
}

}  // namespace quorate::backup
