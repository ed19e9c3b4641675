#include "backup/files.h"

#include <fcntl.h>

#include <fstream>
#include <mutex>
#include <set>

#include "base/cluster_config.h"
#include "base/descriptor.h"
#include "base/error.h"

namespace quorate::backup {
namespace {

namespace fs = std::filesystem;

constexpr const char* kLockFileName = "lock";

std::mutex unfinished_mutex;
std::set<const OutputDirectory*> unfinished_directories;

// A file system's root directory has lost+found from the start.
std::vector<fs::path> list_contents(const fs::path& directory, std::error_code& error) {
  std::vector<fs::path> paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    if (entry.path().filename() != "lost+found") paths.push_back(entry.path());
  }
  return paths;
}

}  // namespace

VersionedContents read_input_with_semantics(const fs::path& path, uint32_t max_version) {
  std::string bytes(fs::file_size(path), '\0');
  if (!std::ifstream(path, std::ios::binary).read(bytes.data(), std::ssize(bytes))) {
    throw StorageError(
        fmt::format("cannot read {}: {}", path.string(), std::generic_category().message(errno)));
  }
  VersionedContents file = decode_checked_file(bytes, path, /*min_version=*/1, max_version);
  if (file.version == 1) encode_to(file.contents, Semantics{});
  return file;
}

OutputDirectory::OutputDirectory(const fs::path& path)
    : path_(fs::absolute(path)), did_exist_(fs::exists(path_)) {
  get_posix_file_system().create_directory(path_);
  const auto throw_not_empty = [&] {
    throw ConfigError(fmt::format(
        "{} must be missing or an empty directory; existing data is never overwritten", path.string()));
  };
  const auto has_path_count = [this](size_t count) {
    std::error_code error;
    return list_contents(path_, error).size() == count && !error;
  };
  if (!has_path_count(0)) throw_not_empty();
  const fs::path lock_path = path_ / kLockFileName;
  const int number = open(lock_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRUSR | S_IWUSR);
  if (number < 0 && errno == EEXIST) throw_not_empty();
  const Descriptor lock_file(number, "cannot create " + lock_path.string());
  if (!has_path_count(1)) {  // Another run has finished since the first listing.
    remove_lock_file();
    throw_not_empty();
  }
  const std::lock_guard lock(unfinished_mutex);
  unfinished_directories.insert(this);
}

OutputDirectory::~OutputDirectory() {
  const std::lock_guard lock(unfinished_mutex);
  if (unfinished_directories.erase(this) > 0) remove_contents();
}

void OutputDirectory::remove_lock_file() const {
  get_posix_file_system().remove_file(path_ / kLockFileName);
}

void OutputDirectory::keep_contents() {
  const std::lock_guard lock(unfinished_mutex);
  unfinished_directories.erase(this);
}

void OutputDirectory::remove_all_and_exit(int exit_code) {
  const std::lock_guard lock(unfinished_mutex);
  for (const OutputDirectory* directory : unfinished_directories) directory->remove_contents();
  std::_Exit(exit_code);
}

void OutputDirectory::remove_contents() const {
  // Under remove_all_and_exit, other threads still create files.
  constexpr int kMaxPassCount = 100;
  std::error_code ignored;
  for (int pass = 0; pass < kMaxPassCount; ++pass) {
    std::vector<fs::path> paths = list_contents(path_, ignored);
    std::erase(paths, path_ / kLockFileName);
    if (paths.empty()) break;
    for (const fs::path& path : paths) fs::remove_all(path, ignored);
  }
  fs::remove(path_ / kLockFileName, ignored);
  if (!did_exist_) fs::remove(path_, ignored);
}

}  // namespace quorate::backup
