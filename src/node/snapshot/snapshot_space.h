#pragma once

#include "node/data_directory.h"

namespace quorate::node {

// Decides whether a node's disk can hold a snapshot, and keeps a transfer from filling it.
class SnapshotSpace {
 public:
  enum class Fit { kBesideState, kInsteadOfState, kNone };

  explicit SnapshotSpace(const DataDirectory& directory) : directory_(directory) {}

  // `size_bytes` is the source's estimate. The files of an unfinished transfer count as free space.
  Fit measure_fit(uint64_t size_bytes);
  // As of the last measure_fit. It includes a reserve for the node's other writes.
  uint64_t get_required_bytes() const { return required_bytes_; }
  // Call during the transfer. Throws TransferError if it has reached the reserve, and then requires more
  // space for later ones.
  void check_reserve();

 private:
  uint64_t get_free_bytes() const;

  const DataDirectory& directory_;
  uint64_t reserve_bytes_ = 0;
  uint64_t required_bytes_ = 0;
  uint64_t min_size_bytes_ = 0;  // What a transfer had stored when it reached the reserve.
};

}  // namespace quorate::node
