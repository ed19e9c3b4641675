#include "storage/records/requests/request_manifest.h"

#include <algorithm>
#include <queue>

#include "storage/records/requests/request_index.h"

namespace quorate::storage {
namespace {

constexpr size_t kMergeFactor = 4;

}  // namespace

uint64_t GenerationEntry::count_records() const {
  uint64_t record_count = 0;
  for (const RecordFileEntry& file : files) record_count += file.record_count;
  return record_count;
}

std::vector<FileName> RequestManifest::list_files() const {
  std::vector<FileName> names;
  for (const GenerationEntry& generation : generations) {
    names.push_back(generation.index_name);
    for (const RecordFileEntry& file : generation.files) names.push_back(file.name);
  }
  return names;
}

// Steady traffic ends within twice the distance from its start to its median.
int64_t find_due_time_ms(std::span<WeightedTime> times) {
  std::ranges::sort(times, {}, &WeightedTime::time_ms);
  uint64_t total_count = 0;
  for (const WeightedTime& time : times) total_count += time.record_count;
  auto median = times.begin();
  for (uint64_t count = median->record_count; 2 * count < total_count;) count += (++median)->record_count;
  return std::min(times.back().time_ms, median->time_ms + 2 * (median->time_ms - times.front().time_ms));
}

size_t plan_merge(std::span<const uint64_t> record_counts) {
  size_t merged_count = 0;
  uint64_t newer_record_count = 0;
  for (size_t count = 1; count <= record_counts.size(); ++count) {
    const uint64_t record_count = record_counts[record_counts.size() - count];
    if (count >= kMergeFactor && newer_record_count >= (kMergeFactor - 1) * record_count)
      merged_count = count;
    newer_record_count += record_count;
  }
  return merged_count;
}

size_t get_filter_bytes(uint64_t capacity, size_t lane_count) {
  return IndexLayout(capacity).get_block_count() * lane_count * sizeof(uint64_t);
}

// Each step removes the lane that frees the most memory for the false positives that it adds.
std::vector<size_t> plan_filter_lanes(std::span<const uint64_t> capacities, size_t max_bytes) {
  std::vector<size_t> lane_counts(capacities.size(), FilterBlock::kLaneCount);
  std::priority_queue<std::pair<uint64_t, size_t>> candidates;
  size_t total_bytes = 0;
  for (size_t index = 0; index < capacities.size(); ++index) {
    total_bytes += get_filter_bytes(capacities[index], lane_counts[index]);
    candidates.emplace(capacities[index] << lane_counts[index], index);
  }
  while (total_bytes > max_bytes) {
    const size_t index = candidates.top().second;
    candidates.pop();
    total_bytes -= get_filter_bytes(capacities[index], 1);
    if (--lane_counts[index] > 0) candidates.emplace(capacities[index] << lane_counts[index], index);
  }
  return lane_counts;
}

}  // namespace quorate::storage
