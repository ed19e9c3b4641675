#include "execution/recorded_inputs.h"

#include <openssl/rand.h>

#include "base/check.h"
#include "base/limits.h"
#include "base/metrics.h"
#include "base/sqlstate.h"
#include "dialect/execution_host.h"
#include "execution/replica.h"
#include "execution/worker_pool.h"
#include "sql/request_ids/request_record.h"

namespace quorate::execution {

void EntryEnvironment::check_interrupt() {
  WorkerPool::report_progress();
  is_stale_ = is_stale_ || !transaction_->try_release_checkpoint();
  check_interrupt_();
}

int64_t EntryEnvironment::draw_sequence_values(std::string_view name, int64_t count) {
  const int64_t value = get_last_drawn_value(name, count);
  const auto found = std::ranges::find(drawn_values_, name, &DrawnValue::name);
  if (found == drawn_values_.end()) {
    drawn_values_.push_back({std::string(name), value});
  } else {
    found->value = value;
  }
  return value;
}

template <typename T>
T RecordingEnvironment::record_answer(T answer) {
  encode_to(inputs_, answer);
  if (inputs_.size() > limits::kMaxCommandInputBytes) {
    throw SqlException(sqlstate::kProgramLimitExceeded,
                       fmt::format("command read more than the limit of {} bytes of job and request records",
                                   limits::kMaxCommandInputBytes));
  }
  return answer;
}

bool RecordingEnvironment::try_adopt_reads(const sql::PageReadSet& read_set) {
  static auto& skipped_total = metrics::get_counter(
      "quorate_skipped_block_queries_total", "Queries of blocks that the master has not had to repeat");
  if (replica_ == nullptr) return false;
  if (!layout_id_) layout_id_ = replica_->get_layout_id().value;
  if (read_set.layout_id != *layout_id_ || *layout_id_ == storage::kUnknownLayoutId.value ||
      read_set.index > get_transaction().get_snapshot().get_index() || !replica_->is_unchanged(read_set))
    return false;
  read_set_.insert(read_set_.end(), read_set.pages.begin(), read_set.pages.end());
  skipped_total.Increment();
  return true;
}

int64_t RecordingEnvironment::get_time_us() {
  if (!reusable_inputs_.time_us) reusable_inputs_.time_us = get_wall_time_us();
  return record_answer(*reusable_inputs_.time_us);
}

sql::RandomSeed RecordingEnvironment::get_random_seed() {
  if (!reusable_inputs_.random_seed) reusable_inputs_.random_seed = generate_random_seed();
  return record_answer(*reusable_inputs_.random_seed);
}

std::optional<std::string> RecordingEnvironment::read_record(std::string_view key) {
  read_set_.push_back(make_record_resource(key));
  sql::ExecutionHost::reserve_growth(read_set_.size() * sizeof(Resource));
  if (const std::optional<int64_t> time_ms = sql::parse_request_time_ms(key)) {
    oldest_request_time_ms_ = std::min(*time_ms, oldest_request_time_ms_.value_or(*time_ms));
  }
  return record_answer(records_.read_record(key));
}

std::vector<storage::Record> RecordingEnvironment::scan_records(std::string_view begin, std::string_view end,
                                                                size_t max_count) {
  read_set_.push_back(make_record_kind_resource(begin));
  return record_answer(records_.scan_records(begin, end, max_count));
}

int64_t RecordingEnvironment::draw_key(std::string_view name, sql::KeyDraw draw) {
  if (draw.is_small && unclaimed_values_ != nullptr &&
      std::ranges::count(*unclaimed_values_, name, &UnclaimedValues::name) == 0) {
    const int64_t base = records_.draw_sequence_values(name, 0);
    unclaimed_values_->push_back({std::string(name), base, base});
  }
  return draw_sequence_value(name);
}

std::string RecordingEnvironment::get_master_answer(absl::FunctionRef<std::string()> compute) {
  return record_answer(compute());
}

int64_t RecordingEnvironment::get_last_drawn_value(std::string_view name, int64_t count) {
  if (unclaimed_values_ != nullptr) {
    const auto range = std::ranges::find(*unclaimed_values_, name, &UnclaimedValues::name);
    if (range != unclaimed_values_->end()) return record_answer(range->last += count);
  }
  return record_answer(records_.draw_sequence_values(name, count));
}

sql::RandomSeed generate_random_seed() {
  sql::RandomSeed seed;
  QUORATE_CHECK(RAND_bytes(seed.data(), static_cast<int>(seed.size())) == 1);
  return seed;
}

}  // namespace quorate::execution
