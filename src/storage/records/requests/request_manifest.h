// The list of a RequestStore's files, and the decisions that depend only on it. Does no I/O. The structs can
// be encoded with base/codec.h.
#pragma once

#include "storage/records/requests/immutable_file.h"

namespace quorate::storage {

// When the records of a file expire.
struct ExpiryTimes {
  int64_t last_ms = 0;
  // By this time most have. It equals `last_ms` unless a few are from much later than the rest.
  int64_t due_ms = 0;
};

struct RecordFileEntry {
  FileName name;
  uint64_t address = 0;  // Of its first byte.
  uint64_t record_count = 0;
  ExpiryTimes expiry;
  Index last_index;  // Of its records.

  uint64_t get_end_address() const { return address + name.page_count * kFilePayloadBytes; }
};

// An index and the record files that it covers. Entries of the index may point to files that have expired.
struct GenerationEntry {
  bool is_expiring = false;  // Its keys carry their time. The two series have separate generations.
  FileName index_name;
  uint64_t capacity = 0;               // Of the IndexLayout.
  std::vector<RecordFileEntry> files;  // By address.

  uint64_t count_records() const;
};

struct RequestManifest {
  uint64_t hash_seed = 0;                    // Random, so that no client can make its keys collide.
  std::array<uint64_t, 2> next_addresses{};  // By GenerationEntry::is_expiring.
  // Those of one series are in the order of their addresses.
  std::vector<GenerationEntry> generations;
  // The records of format version 1 with lower keys have moved to generations. nullopt once all have.
  std::optional<std::string> legacy_cursor;

  std::vector<FileName> list_files() const;
};

struct WeightedTime {
  int64_t time_ms = 0;
  uint64_t record_count = 1;
};

// Returns ExpiryTimes::due_ms. `times` must not be empty, and is reordered.
int64_t find_due_time_ms(std::span<WeightedTime> times);

// `record_counts` are those of consecutive generations, oldest first. Returns how many of the newest should
// be merged into one, or 0. A record is rewritten about once for each factor of 4 in the total.
size_t plan_merge(std::span<const uint64_t> record_counts);

// Returns the lanes of each generation's filter that fit `max_bytes` with the fewest false positives in all.
std::vector<size_t> plan_filter_lanes(std::span<const uint64_t> capacities, size_t max_bytes);
size_t get_filter_bytes(uint64_t capacity, size_t lane_count);

}  // namespace quorate::storage
