// A log archive is a directory of immutable segments, each named by the index of its first command.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "base/batch.h"
#include "base/semantics.h"
#include "consensus/cluster_id.h"

namespace quorate::backup {

constexpr uint32_t kArchiveFormatVersion = 3;

// Consecutive committed batches. The clocks of the archiver, of the node that supplied them and of a quorum
// bound the times.
struct ArchiveSegment {
  consensus::ClusterId cluster_id;
  int64_t earliest_time_us = 0;  // None of the batches had committed then. 0 if that is unknown.
  int64_t latest_time_us = 0;    // All of them had.
  std::vector<Batch> batches;    // At least one.
  Semantics semantics;           // Of the node that supplied the batches.
  // Of the index before the first batch. Versions 1 and 2 lack it.
  std::optional<Term> previous_term;
};

// Returns the segments' first indexes, in ascending order. A month's archive has millions.
std::vector<Index> list_segments(const std::filesystem::path& directory);
// Throws StorageError if the file is damaged, or is not from the cluster `cluster_id`.
ArchiveSegment read_segment(const std::filesystem::path& directory, Index first_index,
                            consensus::ClusterId cluster_id);
// Atomic and durable.
void write_segment(const std::filesystem::path& directory, const ArchiveSegment& segment);

// ISO 8601, in UTC.
std::string format_time(int64_t time_us);

}  // namespace quorate::backup
