#include "node/snapshot/snapshot_space.h"

#include <sys/stat.h>

#include <algorithm>

#include "node/snapshot/snapshot_client.h"

namespace quorate::node {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMinFreeBytes = 4 * kMiB;

uint64_t count_allocated_bytes(const fs::path& directory) {
  if (!fs::is_directory(directory)) return 0;
  uint64_t total_bytes = 0;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    // A file may be sparse, or a compaction may have just deleted it.
    if (struct stat status{}; stat(entry.path().c_str(), &status) == 0)
      total_bytes += status.st_blocks * S_BLKSIZE;
  }
  return total_bytes;
}

}  // namespace

uint64_t SnapshotSpace::get_required_bytes(uint64_t estimated_bytes) const {
  return std::max(estimated_bytes, min_required_bytes_);
}

uint64_t SnapshotSpace::measure_usable_bytes() const {
  return get_free_bytes() + count_allocated_bytes(directory_.get_incoming_path());
}

void SnapshotSpace::check_free_space(uint64_t further_bytes) {
  if (get_free_bytes() >= kMinFreeBytes + further_bytes) return;
  min_required_bytes_ = count_allocated_bytes(directory_.get_incoming_path()) + kMinFreeBytes +
                        std::max(further_bytes, get_free_bytes());
  throw TransferError("the disk is almost full");
}

uint64_t SnapshotSpace::get_free_bytes() const {
  return fs::space(directory_.get_state_path()).available;
}

}  // namespace quorate::node
