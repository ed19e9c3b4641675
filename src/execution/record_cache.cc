#include "execution/record_cache.h"

#include "execution/conflict_table.h"
#include "sql/jobs/job_record.h"

namespace quorate::execution {
namespace {

constexpr size_t kMaxShardJobCount = 440;

bool is_cached_job_kind(std::string_view key) {
  return key.starts_with(sql::kPendingJobKind) || key.starts_with(sql::kUniqueJobKind);
}

}  // namespace

std::optional<RecordCache::RecordValue> RecordCache::find_record(std::string_view key) const {
  Shard& shard = get_shard(key);
  const std::lock_guard lock(shard.mutex);
  if (const auto found = shard.unapplied_writes.find(key); found != shard.unapplied_writes.end()) {
    return std::optional<RecordValue>(std::in_place, found->second->value);
  }
  if (!is_cached_job_kind(key)) return std::nullopt;
  const auto found = shard.jobs.find(absl::string_view(key.data(), key.size()));
  if (found == shard.jobs.end()) return std::nullopt;
  return found->second;
}

absl::btree_map<std::string, RecordCache::RecordValue> RecordCache::list_unapplied_writes(
    std::string_view begin, std::string_view end) const {
  absl::btree_map<std::string, RecordValue> values;
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    for (const auto& [key, write] : shard.unapplied_writes) {
      if (key >= begin && key < end) values.emplace(key, write->value);
    }
  }
  return values;
}

void RecordCache::add_unapplied_write(const storage::RecordWrite& write) {
  Shard& shard = get_shard(write.key);
  const std::lock_guard lock(shard.mutex);
  shard.unapplied_writes.erase(write.key);  // An existing map key views the older write.
  shard.unapplied_writes.emplace(write.key, &write);
}

void RecordCache::mark_applied(const storage::RecordWrite& write) {
  Shard& shard = get_shard(write.key);
  const std::lock_guard lock(shard.mutex);
  const auto found = shard.unapplied_writes.find(write.key);
  if (found != shard.unapplied_writes.end() && found->second == &write) shard.unapplied_writes.erase(found);
  if (!is_cached_job_kind(write.key)) return;
  shard.jobs.erase(write.key);
  if (write.value && write.value->size() <= kMaxJobBytes && shard.jobs.size() < kMaxShardJobCount) {
    shard.jobs.emplace(write.key, *write.value);
  }
}

void RecordCache::add_stored_job(const storage::Record& record) {
  if (record.value.size() > kMaxJobBytes) return;
  Shard& shard = get_shard(record.key);
  const std::lock_guard lock(shard.mutex);
  shard.jobs.try_emplace(record.key, record.value);
}

void RecordCache::clear() {
  for (Shard& shard : shards_) {
    const std::lock_guard lock(shard.mutex);
    shard.unapplied_writes.clear();
    shard.jobs.clear();
  }
}

RecordCache::Shard& RecordCache::get_shard(std::string_view key) const {
  return shards_[make_record_resource(key) % kShardCount];
}

}  // namespace quorate::execution
