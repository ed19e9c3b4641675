#include "execution/record_state.h"

#include <algorithm>

#include "base/codec.h"
#include "dialect/command.h"
#include "storage/records/scan_page.h"

namespace quorate::execution {
namespace {

constexpr std::string_view kPendingJobCountKey = "mpending_job_count";
constexpr std::string_view kRequestHorizonKey = "mrequest_horizon_ms";
// Fewer writes share a segment with other entries, since each segment adds to the cost of a lookup.
constexpr size_t kMinBulkWriteCount = 100'000;

int64_t decode_counter(const std::optional<std::string>& value) {
  return value ? decode<int64_t>(*value) : 0;
}

std::vector<sql::PendingJobHeader> list_pending_jobs(std::span<const storage::RecordWrite> writes) {
  std::vector<sql::PendingJobHeader> jobs;
  for (const storage::RecordWrite& write : writes) {
    if (write.value && write.key.starts_with(sql::kPendingJobKind))
      jobs.push_back(sql::decode_pending_job_header(write.key, *write.value));
  }
  return jobs;
}

}  // namespace

int64_t read_sequence_counter(const storage::RecordReader& records, std::string_view name) {
  return decode_counter(records.read_record(sql::make_sequence_key(name)));
}

void RecordChanges::prepare_bulk_writes() {
  if (writes.size() < kMinBulkWriteCount) return;
  prepared_writes =
      std::make_unique<PreparedWrites>(storage::WriteSegment(writes), list_pending_jobs(writes));
  writes = std::vector<storage::RecordWrite>();
}

size_t RecordChanges::count_large_entry_bytes() const {
  constexpr size_t kMaxOrdinaryBytes = 2 * kKiB;
  if (prepared_writes) return prepared_writes->segment.get_bytes();
  size_t bytes = std::span(writes).size_bytes();
  for (const storage::RecordWrite& write : writes) bytes += write.value ? write.value->size() : 0;
  return bytes > kMaxOrdinaryBytes ? bytes : 0;
}

RecordState::RecordState(storage::RecordStore& store)
    : store_(store),
      initial_index_(store.get_applied_index()),
      installed_job_count_(decode_counter(store.read_record(kPendingJobCountKey))) {}

std::optional<std::string> RecordState::read_record(std::string_view key) const {
  return store_.read_installed_record(key);
}

std::vector<storage::Record> RecordState::scan_records(std::string_view begin, std::string_view end,
                                                       size_t max_count) const {
  return store_.scan_installed_records(begin, end, max_count);
}

std::vector<sql::PendingJobHeader> RecordState::load_pending_jobs(int64_t first_job_id, size_t max_count,
                                                                  int64_t end_job_id) const {
  std::vector<sql::PendingJobHeader> jobs;
  for (bool has_more = true; has_more && jobs.size() < max_count;) {
    const size_t missing_count = max_count - jobs.size();
    const std::vector<storage::Record> page =
        store_.scan_records(sql::make_pending_job_key(jobs.empty() ? first_job_id : jobs.back().id + 1),
                            sql::make_pending_job_key(end_job_id), missing_count);
    has_more = storage::is_scan_page_full(page, missing_count);
    for (const storage::Record& record : page)
      jobs.push_back(sql::decode_pending_job_header(record.key, record.value));
  }
  return jobs;
}

int64_t RecordState::draw_sequence_values(std::string_view name, int64_t count) {
  const std::lock_guard lock(mutex_);
  return load_sequence(name).drawn_value += count;
}

bool RecordState::try_claim_values(std::span<const UnclaimedValues> ranges) {
  const std::lock_guard lock(mutex_);
  if (std::ranges::any_of(ranges, [&](const UnclaimedValues& range) {
        return load_sequence(range.name).drawn_value != range.base;
      }))
    return false;
  for (const UnclaimedValues& range : ranges) load_sequence(range.name).drawn_value = range.last;
  return true;
}

void RecordState::install(Index index, RecordChanges changes) {
  if (index <= initial_index_) return;
  UnappliedEntry entry{index, changes.count_large_entry_bytes(), changes.pending_job_delta,
                       list_pending_jobs(changes.writes), request_horizon_ms_};
  if (changes.prepared_writes) {
    entry.pending_jobs = std::move(changes.prepared_writes->pending_jobs);
    store_.install(index, std::move(changes.prepared_writes->segment));
  }
  add_counter_writes(changes);
  store_.install(index, changes.writes);

  if (entry.bytes == 0 && entry.pending_job_delta == 0 && entry.pending_jobs.empty() &&
      changes.request_horizon_ms == 0)
    return;
  const std::lock_guard lock(mutex_);
  unapplied_bytes_ += entry.bytes;
  unapplied_.push_back(std::move(entry));
}

void RecordState::discard_after(Index index) {
  const std::lock_guard lock(mutex_);
  store_.discard_after(std::max(index, initial_index_));
  for (; !unapplied_.empty() && unapplied_.back().index > index; unapplied_.pop_back()) {
    unapplied_bytes_ -= unapplied_.back().bytes;
    installed_job_count_ -= unapplied_.back().pending_job_delta;
    request_horizon_ms_ = unapplied_.back().previous_request_horizon_ms;
  }
  for (auto& [name, sequence] : sequences_) sequence.installed_value.reset();
}

std::vector<sql::PendingJobHeader> RecordState::apply_through(Index index) {
  if (index <= initial_index_) return {};
  store_.commit(index);
  std::vector<sql::PendingJobHeader> pending_jobs;
  const std::lock_guard lock(mutex_);
  for (; !unapplied_.empty() && unapplied_.front().index <= index; unapplied_.pop_front()) {
    const UnappliedEntry& entry = unapplied_.front();
    unapplied_bytes_ -= entry.bytes;
    pending_job_count_ += entry.pending_job_delta;
    pending_jobs.insert(pending_jobs.end(), entry.pending_jobs.begin(), entry.pending_jobs.end());
  }
  return pending_jobs;
}

int64_t RecordState::read_stored_request_horizon_ms() const {
  return read_request_horizon_ms(store_);
}

int64_t read_request_horizon_ms(const storage::RecordReader& records) {
  return decode_counter(records.read_record(kRequestHorizonKey));
}

void RecordState::add_counter_writes(RecordChanges& changes) {
  for (const auto& [name, value] : changes.drawn_values) {
    const std::lock_guard lock(mutex_);
    Sequence& sequence = load_sequence(name);
    if (value <= *sequence.installed_value) continue;
    sequence = {std::max(sequence.drawn_value, value), value};
    changes.writes.push_back({sql::make_sequence_key(name), encode(value)});
  }
  if (changes.pending_job_delta != 0) {
    installed_job_count_ += changes.pending_job_delta;
    changes.writes.push_back({std::string(kPendingJobCountKey), encode(installed_job_count_)});
  }
  if (changes.request_horizon_ms > request_horizon_ms_) {
    request_horizon_ms_ = changes.request_horizon_ms;
    changes.writes.push_back({std::string(kRequestHorizonKey), encode(changes.request_horizon_ms)});
  }
}

// Requires `mutex_`.
RecordState::Sequence& RecordState::load_sequence(std::string_view name) {
  Sequence& sequence = sequences_[std::string(name)];
  if (!sequence.installed_value) {
    sequence.installed_value = read_sequence_counter(*this, name);
    sequence.drawn_value = std::max(sequence.drawn_value, *sequence.installed_value);
  }
  return sequence;
}

}  // namespace quorate::execution
