#include "backup/manifest.h"

#include <absl/strings/str_split.h>
#include <unistd.h>
#include <xxhash.h>

#include <bit>
#include <fstream>
#include <numeric>

#include "backup/files.h"
#include "backup/progress.h"
#include "backup/sqlite_database.h"
#include "execution/replica.h"
#include "node/snapshot/snapshot_protocol.h"
#include "node/snapshot/state_delta.h"
#include "node/upgrade/state_upgrade.h"
#include "storage/records/record_data_file.h"
#include "storage/records/record_database.h"

namespace quorate::backup {
namespace {

namespace fs = std::filesystem;

constexpr const char* kManifestName = "manifest";
constexpr uint32_t kFirstLinkedVersion = 3;
// Each write of this size is flushed, so that a node on the same disk never waits behind much of a copy.
constexpr size_t kBufferBytes = 4 * kMiB;

// Reads the file `path` of the backup in `directory`, and writes it to `copy` unless that is null.
BackupFile read_backup_file(const fs::path& directory, const std::string& path, File* copy) {
  const std::unique_ptr<XXH3_state_t, decltype(&XXH3_freeState)> hash(XXH3_createState(), XXH3_freeState);
  XXH3_128bits_reset(hash.get());
  std::ifstream input(directory / path, std::ios::binary);
  std::string buffer(kBufferBytes, '\0');
  BackupFile file{path};
  ProgressReporter progress;
  while (input.read(buffer.data(), std::ssize(buffer)).gcount() > 0) {
    const std::span<const char> bytes(buffer.data(), input.gcount());
    XXH3_128bits_update(hash.get(), bytes.data(), bytes.size());
    if (copy != nullptr) {
      copy->write_at(file.size_bytes, bytes);
      copy->flush();
    }
    file.size_bytes += bytes.size();
    progress.report_progress("read {} MiB of {}", file.size_bytes / kMiB, path);
  }
  if (!input.eof()) {
    throw StorageError(fmt::format("cannot read {}: {}", (directory / path).string(),
                                   std::generic_category().message(errno)));
  }
  XXH128_canonical_t checksum;
  XXH128_canonicalFromHash(&checksum, XXH3_128bits_digest(hash.get()));
  file.checksum = std::bit_cast<sql::Digest>(checksum);
  return file;
}

bool is_valid_file_path(const fs::path& path) {
  return (path.parent_path() == execution::kPagesDirectoryName ||
          path.parent_path() == node::kPageDeltaDirectoryName ||
          path.parent_path() == execution::kRecordsDirectoryName) &&
         node::snapshot_protocol::is_plain_file_name(path.filename().string());
}

void verify_pages(const fs::path& pages_directory) {
  {
    storage::PageStore pages(get_posix_file_system(), {.directory = pages_directory, .cache_bytes = kMiB});
    storage::DatabaseCopySource source(pages);  // It checks each page that it reads.
    for (uint64_t number = 0; source.get_remaining_bytes() > 0; ++number) {
      throw_if_interrupted();
      const std::optional<storage::DatabaseChunk> chunk = source.read_chunk(number);
      if (!chunk || chunk->damaged_pages.empty()) continue;
      throw CorruptionError(
          fmt::format("page {} is damaged; `quorate export` saves the rows of the other pages",
                      chunk->damaged_pages.front()));
    }
  }
  fs::remove(pages_directory / storage::kJournalFileName);
}

// SQLite reads one page at a time, in the order of the trees. That takes a day for 2 TB, so this check needs
// a file that read_backup_file has left in the operating system's cache.
void check_trees(const fs::path& directory, const InconsistencyHandler& on_inconsistency) {
  const uint64_t max_bytes = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE) / 2;
  if (fs::file_size(directory / execution::kPagesDirectoryName / storage::kDatabaseFileName) > max_bytes)
    return report_step("skipping the check of the b-trees, since the database exceeds half of the memory");
  const auto damage = open_checkpoint(directory).find_damage(/*checks_indexes=*/false);
  if (!damage) return;
  // Such pages stay below a damaged one that was dropped. They lose nothing, and no command frees them.
  const auto is_harmless = [](std::string_view line) {
    return line.starts_with("*** in database") || line.ends_with(": never used");
  };
  const std::vector<std::string> lines = absl::StrSplit(*damage, '\n');
  if (!std::ranges::all_of(lines, is_harmless)) return on_inconsistency(*damage);
  report_step("warning: the database has unused pages: {}", *damage);
}

Manifest seal_backup(const fs::path& directory, int64_t min_time_us, const std::optional<BaseBackup>& base,
                     const InconsistencyHandler& on_inconsistency) {
  FileSystem& file_system = get_posix_file_system();
  const bool is_incremental = node::is_state_delta(directory);
  const fs::path pages_name = is_incremental ? node::kPageDeltaDirectoryName : execution::kPagesDirectoryName;
  const storage::CheckpointMetadata checkpoint =
      storage::read_manifest(file_system, directory / pages_name).value().metadata;
  Manifest manifest{.position = checkpoint.position,
                    .time_us = std::max(get_wall_time_us(), min_time_us),
                    .semantics = checkpoint.semantics};
  if (const auto record = node::find_membership_record(checkpoint)) manifest.cluster_id = record->cluster_id;

  report_step("verifying the backup");
  manifest.link = {checkpoint, storage::read_closed_store(directory / execution::kRecordsDirectoryName)
                                   .manifest.legacy_cursor.has_value()};
  if (is_incremental) {
    const auto& [base_directory, base_manifest] = base.value();
    manifest.link->base = {base_manifest.compute_hash(), base_manifest.position,
                           fs::relative(base_directory, directory)};
    storage::verify_page_delta(file_system, directory / pages_name);
  } else {
    verify_pages(directory / pages_name);
  }
  for (const fs::path& subdirectory : {pages_name, fs::path(execution::kRecordsDirectoryName)}) {
    for (const std::string& name : file_system.list_directory(directory / subdirectory)) {
      if (storage::is_record_data_file(name))
        storage::verify_record_data_file(directory / subdirectory / name);
      file_system.open_file(directory / subdirectory / name, Caching::kBuffered)->flush();
      manifest.files.push_back(read_backup_file(directory, subdirectory / name, nullptr));
    }
    file_system.flush_directory(directory / subdirectory);
  }
  if (!is_incremental) check_trees(directory, on_inconsistency);
  write_checked_file(file_system, directory / kManifestName, kBackupFormatVersion, encode(manifest));
  return manifest;
}

}  // namespace

uint64_t Manifest::get_total_bytes() const {
  return std::transform_reduce(files.begin(), files.end(), uint64_t{0}, std::plus(),
                               std::mem_fn(&BackupFile::size_bytes));
}

uint64_t Manifest::compute_hash() const {
  const std::string bytes = encode(*this);
  return XXH3_64bits(bytes.data(), bytes.size());
}

void throw_inconsistency(const std::string& description) {
  throw CorruptionError("the database is inconsistent: " + description);
}

Manifest write_backup(const fs::path& directory, absl::FunctionRef<int64_t(const fs::path&)> write_state,
                      const std::optional<BaseBackup>& base, const InconsistencyHandler& on_inconsistency) {
  OutputDirectory output(directory);
  const int64_t min_time_us = write_state(output.get_path());
  Manifest manifest = seal_backup(output.get_path(), min_time_us, base, on_inconsistency);
  output.remove_lock_file();
  output.keep_contents();
  return manifest;
}

Manifest read_manifest_alone(const fs::path& directory) {
  if (fs::is_regular_file(directory)) {
    throw StorageError(
        fmt::format("{} is a file, not a backup directory; `quorate import` makes a backup of a SQLite file",
                    directory.string()));
  }
  if (!fs::exists(directory / kManifestName)) {
    throw StorageError(fmt::format("{} is not a complete backup: it has no manifest", directory.string()));
  }
  VersionedContents stored = read_input_with_semantics(directory / kManifestName, kBackupFormatVersion);
  if (stored.version < kFirstLinkedVersion) encode_to(stored.contents, std::optional<ChainLink>());
  return decode<Manifest>(stored.contents);
}

Manifest read_manifest(const fs::path& directory) {
  Manifest manifest = read_manifest_alone(directory);
  for (const BackupFile& file : manifest.files) {
    if (!is_valid_file_path(file.path)) {
      throw CorruptionError(
          fmt::format("the manifest of {} names a file outside the backup", directory.string()));
    }
    std::error_code error;
    const uint64_t size_bytes = fs::file_size(directory / file.path, error);
    if (size_bytes == file.size_bytes) continue;
    throw CorruptionError(fmt::format(
        "the backup is damaged: {} should have {} bytes, but {}", (directory / file.path).string(),
        file.size_bytes, error ? "cannot be read: " + error.message() : fmt::format("has {}", size_bytes)));
  }
  return manifest;
}

void check_backup_files(const fs::path& directory, const Manifest& manifest,
                        const std::optional<fs::path>& copy_directory) {
  FileSystem& file_system = get_posix_file_system();
  for (const BackupFile& file : manifest.files) {
    std::unique_ptr<File> copy;
    if (copy_directory) {
      const fs::path copy_path = *copy_directory / file.path;
      file_system.create_directory(copy_path.parent_path());
      copy = file_system.open_file(copy_path, Caching::kBuffered);
      file_system.flush_directory(copy_path.parent_path());
    }
    if (read_backup_file(directory, file.path, copy.get()).checksum != file.checksum) {
      throw CorruptionError(
          fmt::format("the backup is damaged: {} fails its checksum", (directory / file.path).string()));
    }
  }
}

}  // namespace quorate::backup
