#include "node/member_marker.h"

#include <spdlog/spdlog.h>
#include <xxhash.h>

#include <algorithm>

#include "base/error.h"
#include "base/file.h"

namespace quorate::node {

namespace fs = std::filesystem;

MemberMarker::MemberMarker(const ClusterConfig& config, const std::string& node_name,
                           const fs::path& data_directory) {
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
  FileSystem& file_system = get_posix_file_system();
  try {
    if (file_system.has_file(path)) return;
    file_system.open_file(path, Caching::kBuffered);
    file_system.flush_directory(path.parent_path());
  } catch (const StorageError& error) {
    spdlog::warn(
        "{}; if all nodes start without their data disks, they will form a new cluster. Pass --marker-dir a "
        "writable directory on another disk than --data-dir",
        error.what());
  }
}

}  // namespace quorate::node
