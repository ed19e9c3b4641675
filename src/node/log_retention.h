#pragma once

#include <algorithm>
#include <filesystem>

#include "base/types.h"

namespace quorate::node {

// 5% of the disk, or 4 GiB if that is more, but at most a quarter of its free space. So the logs yield to the
// data, and never fill a disk, however many nodes share it.
inline size_t get_default_log_retention_bytes(const std::filesystem::space_info& disk) {
  return std::min<size_t>(std::max<size_t>(disk.capacity / 20, 4 * kGiB), disk.available / 4);
}

}  // namespace quorate::node
