#include "backup/sqlite_export.h"

#include "backup/backup_chain.h"
#include "backup/exporter.h"
#include "backup/files.h"
#include "node/upgrade/state_upgrade.h"

namespace quorate::backup {
namespace {

namespace fs = std::filesystem;

void check_file_absent(const fs::path& path) {
  if (fs::exists(fs::symlink_status(path)))
    throw ConfigError(fmt::format("{} exists; existing data is never overwritten", path.string()));
}

// `prepare_state` returns the state directory to export. It may create that at the path that it is given.
// Returns the damaged tables.
std::vector<std::string> write_output_file(const fs::path& output_file,
                                           absl::FunctionRef<fs::path(const fs::path&)> prepare_state) {
  if (!output_file.has_filename())
    throw ConfigError(fmt::format("{} names a directory, not a file", output_file.string()));
  // SQLite would apply another database's journal to the new file.
  for (const char* suffix : {"", "-wal", "-journal"}) check_file_absent(output_file.string() + suffix);
  const OutputDirectory scratch(output_file.string() + ".partial");
  const fs::path state_directory = prepare_state(scratch.get_path() / "state");
  const fs::path path = scratch.get_path() / "export.sqlite";
  std::vector<std::string> damaged_tables = export_checkpoint(state_directory, path);
  FileSystem& file_system = get_posix_file_system();
  file_system.open_file(path, Caching::kBuffered)->flush();
  check_file_absent(output_file);
  file_system.rename_file(path, output_file);
  file_system.flush_directory(scratch.get_path().parent_path());
  return damaged_tables;
}

}  // namespace

ExportResult export_backup(const fs::path& backup_directory, std::span<const fs::path> base_directories,
                           const fs::path& output_file) {
  const BackupChain chain(backup_directory, base_directories);
  const Manifest& manifest = chain.get_manifest();
  const auto prepare_state = [&](const fs::path& copy_directory) {
    const bool needs_upgrade = node::is_from_earlier_release({.semantics = manifest.semantics});
    if (!needs_upgrade && !chain.is_incremental()) {
      check_backup_files(backup_directory, manifest);
      return backup_directory;
    }
    chain.write_state(copy_directory);
    if (needs_upgrade) node::upgrade_state(copy_directory);
    return copy_directory;
  };
  return {manifest.position.index, write_output_file(output_file, prepare_state)};
}

ExportResult export_node(const ClusterConfig& config, CopyOptions options, const fs::path& output_file) {
  options.accepts_damaged_pages = true;
  ExportResult result;
  result.damaged_tables = write_output_file(output_file, [&](const fs::path& copy_directory) {
    CopyResult copy = copy_node(config, options, copy_directory);
    result.commit_index = copy.commit_index;
    result.losses = std::move(copy.losses);
    return copy_directory;
  });
  return result;
}

}  // namespace quorate::backup
