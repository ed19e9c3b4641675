#include "backup/files.h"

#include <fstream>

#include "base/cluster_config.h"
#include "base/error.h"

namespace quorate::backup {
namespace {

namespace fs = std::filesystem;

// A file system's root directory has lost+found from the start.
std::vector<fs::path> list_contents(const fs::path& directory, std::error_code& error) {
  std::vector<fs::path> paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    if (entry.path().filename() != "lost+found") paths.push_back(entry.path());
  }
  return paths;
}

}  // namespace

VersionedContents read_checked_input(const fs::path& path, uint32_t max_version) {
  std::string bytes(fs::file_size(path), '\0');
  if (!std::ifstream(path, std::ios::binary).read(bytes.data(), std::ssize(bytes))) {
    throw StorageError(
        fmt::format("cannot read {}: {}", path.string(), std::generic_category().message(errno)));
  }
  return decode_checked_file(bytes, path, /*min_version=*/1, max_version);
}

OutputDirectory::OutputDirectory(const fs::path& path)
    : path_(fs::absolute(path)), did_exist_(fs::exists(path_)) {
  get_posix_file_system().create_directory(path_);
  std::error_code error;
  if (!list_contents(path_, error).empty() || error) {
    throw ConfigError(fmt::format(
        "{} must be missing or an empty directory; existing data is never overwritten", path.string()));
  }
}

OutputDirectory::~OutputDirectory() {
  if (keeps_contents_) return;
  std::error_code ignored;
  for (const fs::path& path : list_contents(path_, ignored)) fs::remove_all(path, ignored);
  if (!did_exist_) fs::remove(path_, ignored);
}

}  // namespace quorate::backup
