#include "base/cpu/cpu_quota.h"

#include <fstream>

namespace quorate {

bool has_cpu_quota(const std::filesystem::path& root_directory) {
  std::ifstream groups(root_directory / "proc/self/cgroup");
  for (std::string line; std::getline(groups, line);) {
    const bool is_unified = line.starts_with("0::");
    if (!is_unified && line.find("cpu") == std::string::npos) continue;
    const auto mount_directory = root_directory / (is_unified ? "sys/fs/cgroup" : "sys/fs/cgroup/cpu");
    for (auto group = std::filesystem::path(line.substr(line.rfind(':') + 1)).relative_path();;
         group = group.parent_path()) {
      int64_t quota_us = 0;  // Without a quota, the files start with "max" and "-1".
      std::ifstream(mount_directory / group / (is_unified ? "cpu.max" : "cpu.cfs_quota_us")) >> quota_us;
      if (quota_us > 0) return true;
      if (group.empty()) break;
    }
  }
  return false;
}

}  // namespace quorate
