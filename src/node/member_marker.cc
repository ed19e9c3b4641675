#include "node/member_marker.h"

#include <spdlog/spdlog.h>
#include <sys/statvfs.h>
#include <xxhash.h>

#include <algorithm>

#include "base/error.h"
#include "base/file.h"

namespace quorate::node {

namespace fs = std::filesystem;

namespace {

constexpr uint32_t kMarkerVersion = 1;

std::string get_file_system_id(const fs::path& path) {
  struct statvfs status{};
  if (statvfs(path.c_str(), &status) != 0)
    throw StorageError(fmt::format("statvfs of {} failed", path.string()));
  return std::to_string(status.f_fsid);
}

// Returns nullopt if the marker is missing or corrupt.
std::optional<std::string> read_file_system_id(const fs::path& marker_path) {
  try {
    return read_checked_file(get_posix_file_system(), marker_path, kMarkerVersion);
  } catch (const CorruptionError&) {
    return std::nullopt;
  }
}

bool is_empty_directory(const fs::path& path) {
  return fs::is_directory(path) &&
         std::ranges::all_of(fs::directory_iterator(path), [](const fs::directory_entry& entry) {
           return entry.path().filename() == "lost+found";
         });
}

}  // namespace

MemberMarker::MemberMarker(const ClusterConfig& config, const std::string& node_name,
                           const fs::path& data_directory)
    : data_directory_(data_directory) {
  // Symbolic links stay unresolved, since their targets may be on the missing disk.
  const std::string directory = (fs::absolute(data_directory) / "").lexically_normal().string();
  const auto add_path = [&](const std::string& secret) {
    const std::string key = directory + secret;
    paths_.push_back(config.marker_directory /
                     fmt::format("{}-{:08x}.member", node_name, XXH32(key.data(), key.size(), 0)));
  };
  add_path(config.secret);
  if (config.accepted_secret) add_path(*config.accepted_secret);
}

std::optional<fs::path> MemberMarker::find_file() const {
  const auto path = std::ranges::find_if(paths_, [](const fs::path& entry) { return fs::exists(entry); });
  return path == paths_.end() ? std::nullopt : std::optional(*path);
}

void MemberMarker::create_file() const {
  const fs::path& path = paths_.front();
  try {
    const std::string id = get_file_system_id(data_directory_);
    if (read_file_system_id(path) != id)
      write_checked_file(get_posix_file_system(), path, kMarkerVersion, id);
  } catch (const StorageError& error) {
    spdlog::warn(
        "{}; if all nodes start without their data disks, they will form a new cluster. Pass --marker-dir a "
        "writable directory on another disk than --data-dir",
        error.what());
  }
}

void MemberMarker::remove_file_if_wiped() const {
  if (!is_empty_directory(data_directory_)) return;
  FileSystem& file_system = get_posix_file_system();
  try {
    for (const fs::path& path : paths_) {
      if (read_file_system_id(path) != get_file_system_id(data_directory_)) continue;
      file_system.remove_file(path);
      file_system.flush_directory(path.parent_path());
      spdlog::info("data directory {} was emptied; removed {}", data_directory_.string(), path.string());
    }
  } catch (const StorageError& error) {
    spdlog::warn("{}; this node forms no new cluster while its *.member file exists", error.what());
  }
}

}  // namespace quorate::node
