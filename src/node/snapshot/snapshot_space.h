#pragma once

#include "node/data_directory.h"

namespace quorate::node {

// Decides whether a node's disk can hold a snapshot, and keeps a transfer from filling it.
class SnapshotSpace {
 public:
  explicit SnapshotSpace(const DataDirectory& directory) : directory_(directory) {}

  // `estimated_bytes` is the source's estimate. The result is larger if a transfer has shown it to be too
  // low.
  uint64_t get_required_bytes(uint64_t estimated_bytes) const;
  // The files of an unfinished transfer count as usable.
  uint64_t measure_usable_bytes() const;
  // Call during a transfer. Throws TransferError if the next write, or `further_bytes`, may fill the disk.
  void check_free_space(uint64_t further_bytes = 0);

 private:
  uint64_t get_free_bytes() const;

  const DataDirectory& directory_;
  uint64_t min_required_bytes_ = 0;  // Exceeds the usable space at the last failure of check_free_space.
};

}  // namespace quorate::node
