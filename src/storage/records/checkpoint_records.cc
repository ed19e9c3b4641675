#include "storage/records/checkpoint_records.h"

#include <spdlog/spdlog.h>

#include "base/error.h"
#include "base/file.h"
#include "storage/records/record_database.h"

namespace quorate::storage {
namespace {

namespace fs = std::filesystem;

constexpr const char* kExportInfix = "_at_";

bool is_intact(const fs::path& directory, Index index) {
  try {
    check_record_database(directory, index);
    return true;
  } catch (const CorruptionError& error) {
    spdlog::error("{}; the newer records stay in use", error.what());
    return false;
  }
}

}  // namespace

fs::path get_checkpoint_records_path(const fs::path& directory, Index checkpoint_index) {
  return directory.string() + kExportInfix + std::to_string(checkpoint_index.value);
}

void revert_records(const fs::path& directory, Index checkpoint_index) {
  FileSystem& file_system = get_posix_file_system();
  const fs::path parent = directory.parent_path();
  if (!file_system.has_file(parent)) return;
  if (const fs::path source = get_checkpoint_records_path(directory, checkpoint_index);
      file_system.has_file(source) && is_intact(source, checkpoint_index)) {
    fs::remove_all(directory);
    file_system.rename_file(source, directory);
    file_system.flush_directory(parent);
  }
  for (const std::string& name : file_system.list_directory(parent)) {
    if (name.starts_with(directory.filename().string() + kExportInfix)) fs::remove_all(parent / name);
  }
}

}  // namespace quorate::storage
