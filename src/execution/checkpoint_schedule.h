// When a checkpoint starts, and how fast it writes. Has no threads, clock or I/O. See journal/checkpoint.md.
#pragma once

#include "base/types.h"

namespace quorate::execution {

// What has happened since the start of the last checkpoint.
struct CheckpointBacklog {
  Duration age{};
  uint64_t entry_count = 0;
  double dirty_fraction = 0;          // Of the cache, now.
  double initial_dirty_fraction = 0;  // At that start.
  Duration deferral{};                // The part of `age` that does not count toward the short cycle.
};

// The deferral that `elapsed` adds. The replay of cold data is slow and its checkpoints share few pages, so
// it gets none.
Duration get_checkpoint_deferral(Duration elapsed, bool is_data_cold, bool is_disk_congested);

// The next checkpoint is due when this reaches 1.
double get_checkpoint_urgency(const CheckpointBacklog& backlog);

// The fraction of the running checkpoint that must be written by now. It reaches 1 shortly before the next
// one is due, and before half of the cache is dirty.
double get_required_progress(const CheckpointBacklog& backlog);

}  // namespace quorate::execution
