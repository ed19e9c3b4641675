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
};

// The next checkpoint is due when this reaches 1.
double get_checkpoint_urgency(const CheckpointBacklog& backlog);

// The fraction of the running checkpoint that must be written by now. It reaches 1 shortly before the next
// one is due, and before half of the cache is dirty.
double get_required_progress(const CheckpointBacklog& backlog);

}  // namespace quorate::execution
