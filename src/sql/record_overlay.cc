#include "sql/record_overlay.h"

#include "base/limits.h"
#include "base/sqlstate.h"
#include "sql/request_ids/request_record.h"
#include "sqlite/nondeterministic_error.h"
#include "storage/records/scan_page.h"

namespace quorate::sql {
namespace {

constexpr size_t kScanPageRecordCount = 256;

}  // namespace

void RecordOverlay::reset(Environment* environment) {
  environment_ = environment;
  discard_writes();
}

std::optional<std::string> RecordOverlay::read_record(std::string_view key) {
  if (const auto found = writes_.find(key); found != writes_.end()) return found->second.value;
  ++read_count_;
  return call_external([&] { return environment_->read_record(key); });
}

RecordOverlay::ScanPage RecordOverlay::scan_records(std::string_view begin, std::string_view end,
                                                    size_t visible_key_count) {
  ++read_count_;
  std::vector<storage::Record> stored =
      call_external([&] { return environment_->scan_records(begin, end, kScanPageRecordCount); });
  ScanPage page;
  if (storage::is_scan_page_full(stored, kScanPageRecordCount))
    end = page.next_key.emplace(stored.back().key + '\0');

  auto write = writes_.lower_bound(begin);
  const auto is_visible = [&](const Write& candidate) { return candidate.key_index < visible_key_count; };
  const auto append_writes_before = [&](std::string_view key) {
    for (; write != writes_.end() && write->first < key; ++write) {
      if (write->second.value && is_visible(write->second))
        page.records.push_back({write->first, *write->second.value});
    }
  };
  for (storage::Record& record : stored) {
    append_writes_before(record.key);
    if (write == writes_.end() || write->first != record.key || !is_visible(write->second))
      page.records.push_back(std::move(record));
  }
  append_writes_before(end);
  return page;
}

void RecordOverlay::write_record(std::string key, std::optional<std::string> value) {
  written_bytes_ += key.size() + (value ? value->size() : 0);
  if (written_bytes_ > limits::kMaxRecordWriteBytes) {
    throw SqlException(sqlstate::kProgramLimitExceeded,
                       fmt::format("the jobs and recorded results of one command exceed the limit of {} MiB",
                                   limits::kMaxRecordWriteBytes / kMiB));
  }
  if (key.starts_with(kRequestKind) && value) request_bytes_ += key.size() + value->size();
  if (request_bytes_ > limits::kMaxRequestRecordBytes) {
    throw SqlException(
        sqlstate::kProgramLimitExceeded,
        fmt::format("the results that one command records for its request IDs exceed the limit of {} MiB",
                    limits::kMaxRequestRecordBytes / kMiB));
  }
  const auto [write, is_first_write] =
      writes_.try_emplace(std::move(key), Write{.key_index = writes_.size()});
  if (has_savepoint_) undo_log_.push_back({write, is_first_write, std::move(write->second.value)});
  write->second.value = std::move(value);
}

RecordOverlay::Savepoint RecordOverlay::make_savepoint() {
  has_savepoint_ = true;
  return {undo_log_.size(), written_bytes_, request_bytes_, pending_job_delta_};
}

void RecordOverlay::roll_back_to(const Savepoint& savepoint) {
  for (; undo_log_.size() > savepoint.undo_count; undo_log_.pop_back()) {
    Undo& undo = undo_log_.back();
    if (undo.is_first_write) {
      writes_.erase(undo.write);
    } else {
      undo.write->second.value = std::move(undo.previous_value);
    }
  }
  written_bytes_ = savepoint.written_bytes;
  request_bytes_ = savepoint.request_bytes;
  pending_job_delta_ = savepoint.pending_job_delta;
}

void RecordOverlay::discard_writes() {
  undo_log_ = std::vector<Undo>();
  writes_.clear();
  written_bytes_ = request_bytes_ = 0;
  pending_job_delta_ = 0;
  has_savepoint_ = false;
}

std::vector<storage::RecordWrite> RecordOverlay::take_writes() {
  std::vector<storage::RecordWrite> writes;
  writes.reserve(writes_.size());
  while (!writes_.empty()) {
    auto node = writes_.extract(writes_.begin());
    writes.push_back({std::move(node.key()), std::move(node.mapped().value)});
  }
  discard_writes();
  return writes;
}

}  // namespace quorate::sql
