#include "node/snapshot/snapshot_space.h"

#include <sys/stat.h>

#include <algorithm>

#include "node/snapshot/snapshot_client.h"

namespace quorate::node {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kSnapshotBytesPerReserveByte = 8;
constexpr uint64_t kMaxReserveBytes = 1024 * kMiB;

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

SnapshotSpace::Fit SnapshotSpace::measure_fit(uint64_t size_bytes) {
  reserve_bytes_ = std::min(size_bytes / kSnapshotBytesPerReserveByte, kMaxReserveBytes);
  required_bytes_ = std::max(size_bytes, min_size_bytes_) + reserve_bytes_;
  const uint64_t usable_bytes = get_free_bytes() + count_allocated_bytes(directory_.get_incoming_path());
  if (required_bytes_ <= usable_bytes) return Fit::kBesideState;
  return required_bytes_ <= usable_bytes + count_allocated_bytes(directory_.get_state_path())
             ? Fit::kInsteadOfState
             : Fit::kNone;
}

// Half of the reserve is for errors of the estimate.
void SnapshotSpace::check_reserve() {
  if (get_free_bytes() >= reserve_bytes_ / 2) return;
  min_size_bytes_ = count_allocated_bytes(directory_.get_incoming_path());
  throw TransferError("the disk is almost full");
}

uint64_t SnapshotSpace::get_free_bytes() const {
  return fs::space(directory_.get_state_path()).available;
}

}  // namespace quorate::node
