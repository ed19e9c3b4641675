#include "node/snapshot/state_delta.h"

#include "base/error.h"
#include "execution/replica.h"
#include "storage/checkpoint/page_delta.h"
#include "storage/records/checkpoint_records.h"
#include "storage/records/record_delta.h"

namespace quorate::node {
namespace {

namespace fs = std::filesystem;

void move_durably(const fs::path& source, const fs::path& target) {
  FileSystem& file_system = get_posix_file_system();
  file_system.rename_file(source, target);
  file_system.flush_directory(target.parent_path());
  if (source.parent_path() != target.parent_path()) file_system.flush_directory(source.parent_path());
}

void complete_records(const fs::path& directory, const fs::path& base_directory, Index base_index) {
  const fs::path path = directory / execution::kRecordsDirectoryName;
  const fs::path delta_path = directory / "record_delta";
  if (storage::is_record_delta(path)) move_durably(path, delta_path);
  if (!get_posix_file_system().has_file(path)) {
    const fs::path base_path = base_directory / execution::kRecordsDirectoryName;
    const fs::path merged_path = directory / "merged_records";
    storage::revert_records(base_path, base_index);
    fs::remove_all(merged_path);
    storage::merge_record_delta(delta_path, base_path, merged_path);
    move_durably(merged_path, path);
  }
  fs::remove_all(delta_path);
}

}  // namespace

bool is_state_delta(const fs::path& directory) {
  return get_posix_file_system().has_file(directory / kPageDeltaDirectoryName);
}

// The records come first, since that step leaves the base as it is.
void complete_state_delta(FileSystem& file_system, const fs::path& directory, const fs::path& base_directory,
                          uint64_t max_journal_bytes) {
  const fs::path pages_path = directory / execution::kPagesDirectoryName;
  if (!file_system.has_file(pages_path)) {
    const fs::path base_pages_path = base_directory / execution::kPagesDirectoryName;
    const std::optional<storage::CheckpointManifest> base =
        storage::read_manifest(file_system, base_pages_path);
    if (!base) throw CorruptionError(fmt::format("{} has no checkpoint", base_pages_path.string()));
    complete_records(directory, base_directory, base->metadata.position.index);
    storage::apply_page_delta(file_system, directory / kPageDeltaDirectoryName, base_pages_path,
                              max_journal_bytes);
    move_durably(base_pages_path, pages_path);
  }
  fs::remove_all(directory / kPageDeltaDirectoryName);
  file_system.flush_directory(directory);
}

}  // namespace quorate::node
