#include "execution/record_state.h"

#include <absl/container/btree_map.h>

#include <algorithm>

#include "base/codec.h"
#include "storage/records/scan_page.h"

namespace quorate::execution {
namespace {

constexpr std::string_view kPendingJobCountKey = "mpending_job_count";
constexpr std::string_view kRequestHorizonKey = "mrequest_horizon_ms";

std::string make_sequence_key(std::string_view name) {
  return 's' + std::string(name);
}

// Returns 0 for an ordinary entry. The limit on unapplied entries bounds those.
size_t count_large_entry_bytes(std::span<const storage::RecordWrite> writes) {
  constexpr size_t kMaxOrdinaryBytes = 2 * kKiB;
  size_t bytes = writes.size_bytes();
  for (const storage::RecordWrite& write : writes) bytes += write.value ? write.value->size() : 0;
  return bytes > kMaxOrdinaryBytes ? bytes : 0;
}

}  // namespace

RecordState::RecordState(storage::RecordStore& store)
    : store_(store), pending_job_count_(read_stored_integer(kPendingJobCountKey)) {}

// A write leaves the overlay only after the store has it, so looking in this order misses none.
std::optional<std::string> RecordState::read_record(std::string_view key) const {
  if (auto value = overlay_.find_record(key)) return std::move(*value);
  return store_.read_record(key);
}

std::vector<storage::Record> RecordState::scan_records(std::string_view begin, std::string_view end,
                                                       size_t max_count) const {
  auto merged = overlay_.list_unapplied_writes(begin, end);
  std::vector<storage::Record> records;
  size_t value_bytes = 0;
  for (std::string next_key(begin); next_key < end;) {
    std::vector<storage::Record> page = store_.scan_records(next_key, end, max_count);
    next_key = !page.empty() && storage::is_scan_page_full(page, max_count) ? page.back().key + '\0'
                                                                            : std::string(end);
    for (storage::Record& record : page) merged.try_emplace(std::move(record.key), std::move(record.value));
    // `merged` is complete only below `next_key`.
    for (auto entry = merged.begin(); entry != merged.end() && entry->first < next_key;
         entry = merged.erase(entry)) {
      RecordCache::RecordValue& value = entry->second;
      if (!value) continue;
      value_bytes += value->size();
      records.push_back({entry->first, std::move(*value)});
      if (records.size() >= max_count || value_bytes >= storage::kMaxScanPageBytes) return records;
    }
  }
  return records;
}

std::vector<sql::PendingJobHeader> RecordState::load_pending_jobs(int64_t first_job_id, size_t max_count) {
  std::unique_lock release_lock(release_mutex_);
  if (has_overlay_) keys_released_during_scan_.emplace();
  release_lock.unlock();
  std::vector<sql::PendingJobHeader> jobs;
  std::vector<storage::Record> records;  // Those that are small enough for the cache.
  for (bool has_more = true; has_more && jobs.size() < max_count;) {
    const size_t missing_count = max_count - jobs.size();
    std::vector<storage::Record> page =
        store_.scan_records(sql::make_pending_job_key(jobs.empty() ? first_job_id : jobs.back().id + 1),
                            std::string(1, sql::kPendingJobKind + 1), missing_count);
    has_more = storage::is_scan_page_full(page, missing_count);
    for (storage::Record& record : page) {
      jobs.push_back(sql::decode_pending_job_header(record.key, record.value));
      if (record.value.size() <= RecordCache::kMaxJobBytes) records.push_back(std::move(record));
    }
  }

  release_lock.lock();
  if (const auto stale_keys = std::exchange(keys_released_during_scan_, std::nullopt)) {
    for (const storage::Record& record : records) {
      if (!stale_keys->contains(record.key)) overlay_.add_stored_job(record);
    }
  }
  return jobs;
}

int64_t RecordState::draw_sequence_values(std::string_view name, int64_t count) {
  const std::lock_guard lock(mutex_);
  Counter& counter = sequences_[std::string(name)];
  if (!std::exchange(counter.includes_store, true)) {
    counter.value = std::max(counter.value, read_stored_integer(make_sequence_key(name)));
  }
  return counter.value += count;
}

void RecordState::install(Index index, RecordChanges changes) {
  if (changes.writes.empty() && changes.drawn_values.empty() && changes.request_horizon_ms == 0) return;
  const std::lock_guard lock(mutex_);
  if (changes.request_horizon_ms > request_horizon_ms_) request_horizon_ms_ = changes.request_horizon_ms;
  for (const auto& [name, value] : changes.drawn_values) {
    Counter& counter = sequences_[name];
    counter.value = std::max(counter.value, value);
  }
  const size_t bytes = count_large_entry_bytes(changes.writes);
  if (bytes != 0) unapplied_bytes_ += bytes;
  unapplied_.push_back({index, std::move(changes), bytes});
  if (has_overlay_) add_to_overlay(unapplied_.back());
}

void RecordState::discard_after(Index index) {
  const std::lock_guard release_lock(release_mutex_);
  const std::lock_guard lock(mutex_);
  for (; !unapplied_.empty() && unapplied_.back().index > index; unapplied_.pop_back()) {
    unapplied_bytes_ -= unapplied_.back().bytes;
  }
  int64_t horizon_ms = read_stored_request_horizon_ms();
  for (const InstalledChanges& installed : unapplied_) {
    horizon_ms = std::max(horizon_ms, installed.changes.request_horizon_ms);
  }
  request_horizon_ms_ = horizon_ms;
  rebuild_overlay();
}

void RecordState::set_has_overlay(bool has_overlay) {
  const std::lock_guard release_lock(release_mutex_);
  const std::lock_guard lock(mutex_);
  has_overlay_ = has_overlay;
  keys_released_during_scan_.reset();
  rebuild_overlay();
}

void RecordState::rebuild_overlay() {
  overlay_.clear();
  if (!has_overlay_) return;
  for (const InstalledChanges& installed : unapplied_) add_to_overlay(installed);
}

std::vector<sql::PendingJobHeader> RecordState::apply_through(Index index) {
  std::vector<const InstalledChanges*> committed;  // A deque keeps its elements in place.
  {
    const std::lock_guard lock(mutex_);
    for (const InstalledChanges& installed : unapplied_) {
      if (installed.index > index) break;
      committed.push_back(&installed);
    }
  }

  const Index stored_index = store_.get_applied_index();
  std::vector<storage::RecordWrite> writes;
  std::vector<sql::PendingJobHeader> pending_jobs;
  absl::btree_map<std::string_view, int64_t> highest_values;
  int64_t pending_job_delta = 0;
  int64_t horizon_ms = 0;
  for (const InstalledChanges* installed : committed) {
    if (installed->index <= stored_index) continue;
    for (const storage::RecordWrite& write : installed->changes.writes) {
      writes.push_back(write);
      if (write.value && write.key.starts_with(sql::kPendingJobKind)) {
        pending_jobs.push_back(sql::decode_pending_job_header(write.key, *write.value));
      }
    }
    for (const auto& [name, value] : installed->changes.drawn_values) {
      highest_values[name] = std::max(highest_values[name], value);
    }
    pending_job_delta += installed->changes.pending_job_delta;
    horizon_ms = std::max(horizon_ms, installed->changes.request_horizon_ms);
  }
  for (const auto& [name, value] : highest_values) {
    std::string key = make_sequence_key(name);
    if (value > read_stored_integer(key)) writes.push_back({std::move(key), encode(value)});
  }
  if (pending_job_delta != 0) {
    writes.push_back({std::string(kPendingJobCountKey), encode(pending_job_count_ + pending_job_delta)});
  }
  if (horizon_ms != 0 && horizon_ms > read_stored_request_horizon_ms()) {
    writes.push_back({std::string(kRequestHorizonKey), encode(horizon_ms)});
  }
  if (index > stored_index) store_.apply(index, writes);
  pending_job_count_ += pending_job_delta;
  release_applied_changes(committed);
  return pending_jobs;
}

void RecordState::add_to_overlay(const InstalledChanges& installed) {
  for (const storage::RecordWrite& write : installed.changes.writes) overlay_.add_unapplied_write(write);
}

// `applied` are the first elements of `unapplied_`.
void RecordState::release_applied_changes(std::span<const InstalledChanges* const> applied) {
  const std::lock_guard release_lock(release_mutex_);
  if (has_overlay_) {
    for (const InstalledChanges* installed : applied) {
      for (const storage::RecordWrite& write : installed->changes.writes) {
        overlay_.mark_applied(write);
        if (keys_released_during_scan_ && write.key.starts_with(sql::kPendingJobKind)) {
          keys_released_during_scan_->insert(write.key);
        }
      }
    }
  }
  std::vector<InstalledChanges> released;  // Freed after `mutex_` is unlocked.
  released.reserve(applied.size());
  for (const InstalledChanges* installed : applied) {
    if (installed->bytes != 0) unapplied_bytes_ -= installed->bytes;
  }
  const std::lock_guard lock(mutex_);
  for (; released.size() < applied.size(); unapplied_.pop_front())
    released.push_back(std::move(unapplied_.front()));
}

int64_t RecordState::read_stored_request_horizon_ms() const {
  return read_stored_integer(kRequestHorizonKey);
}

int64_t RecordState::read_stored_integer(std::string_view key) const {
  const std::optional<std::string> value = store_.read_record(key);
  return value ? decode<int64_t>(*value) : 0;
}

}  // namespace quorate::execution
