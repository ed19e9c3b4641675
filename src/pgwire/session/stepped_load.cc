#include "pgwire/session/stepped_load.h"

#include "node/interrupt.h"
#include "node/step_support.h"

namespace quorate::pgwire {
namespace {

using std::chrono::milliseconds;

// Followers install in log order, so every later vote waits this long.
constexpr Duration kStepDuration = milliseconds(4);
// The work in flight beyond one round trip. A follower that is slower than the master lags by about as much.
constexpr Duration kQueuedDuration = milliseconds(12);
constexpr Duration kMaxRoundTrip = milliseconds(100);
constexpr size_t kMaxWindowBytes = 4 * kMiB;
constexpr size_t kMaxWindowStepCount = 64;
constexpr Duration kRetryDelay = milliseconds(50);
constexpr Duration kRetryTimeout = milliseconds(60'000);
constexpr Duration kCheckpointPollInterval = milliseconds(5);
constexpr Duration kMaxCheckpointDelay = 20 * kStepDuration;  // Of each step.

}  // namespace

Task<> SteppedLoad::begin_load(const HeldLoad& load, std::vector<sql::LoadId> earlier_ids, StepWait wait) {
  wait_ = std::move(wait);
  add_step(encode(sql::Step(sql::BeginLoad{load.id, load.definition, std::move(earlier_ids)})), 0);
  co_await collect_outcomes(/*awaits_all=*/true);
  wait_ = {};
}

Task<> SteppedLoad::load_rows(HeldLoad& load, std::shared_ptr<CopyInput> input, int64_t time_us) {
  const int64_t statement_time_us = std::max(time_us, get_wall_time_us());
  CopyInput::Rows rows;
  while (!rows.is_last) {
    auto read_rows = [input, count = step_row_count_] { return input->read_rows(count); };
    rows = co_await context_.client.await_reader(std::move(read_rows));
    co_await collect_outcomes(/*awaits_all=*/false);
    // A full page cache would stop all writes. Others may keep it dirty for ever, so the steps only slow
    // down.
    for (const TimePoint deadline = Clock::now() + kMaxCheckpointDelay;
         context_.resources.database.is_checkpoint_behind() && Clock::now() < deadline;)
      co_await pause_thread(kCheckpointPollInterval);
    std::string step = encode(sql::Step(sql::LoadRows{load.id, load.step_count++, time_us, rows.bytes}));
    encode_to(step, statement_time_us);
    add_step(std::move(step), rows.count);
  }
  co_await collect_outcomes(/*awaits_all=*/true);
  if (rows.error) throw SqlException(std::move(*rows.error));
  while (progress_.has_unchecked_keys) {
    add_step(encode(sql::Step(sql::CheckLoadKeys{load.id, load.step_count++})), 0);
    co_await collect_outcomes(/*awaits_all=*/false);
  }
  co_await collect_outcomes(/*awaits_all=*/true);
  load.row_count = progress_.row_count;
}

void SteppedLoad::add_step(std::string step, size_t row_count) {
  const auto duration = std::chrono::duration_cast<Duration>(row_duration_ * static_cast<double>(row_count));
  submit_step(window_.emplace_back(std::make_shared<SentStep>(
      SentStep{std::move(step), row_count, duration == Duration() ? kStepDuration : duration})));
}

void SteppedLoad::submit_step(const std::shared_ptr<SentStep>& step) {
  node::WriteRequest request{.command = {.user = context_.user, .statements = {copy_}},
                             .priority = priority_,
                             .deadline = interrupt_.deadline,
                             .load = {.is_admitted_block = true}};
  request.lock_fence = wait_.lock_fence;
  request.lock_timeout_ms = wait_.lock_timeout_ms;
  request.command.statements.front().step = step->step;
  step->sent_at = Clock::now();
  step->outcome.reset();
  context_.client.submit_write(
      std::move(request), [sent = step](node::WriteOutcome outcome) { sent->outcome = std::move(outcome); });
}

bool SteppedLoad::is_window_full() const {
  Duration duration{};
  size_t byte_count = 0;
  for (const std::shared_ptr<SentStep>& step : window_) {
    duration += step->expected_duration;
    byte_count += step->step.size();
  }
  return duration >= std::min(min_latency_, kMaxRoundTrip) + kQueuedDuration ||
         window_.size() >= kMaxWindowStepCount ||
         byte_count >= std::min(kMaxWindowBytes, get_memory_shares().outstanding_write_bytes / 2);
}

Task<> SteppedLoad::collect_outcomes(bool awaits_all) {
  for (check_interrupt(); !window_.empty(); check_interrupt()) {
    const SentStep& step = *window_.front();
    if (!step.outcome) {
      if (!awaits_all && !is_window_full()) break;
      co_await context_.event.wait();
    } else if (const std::optional<Error>& error = step.outcome->result.error) {
      commit_index_ = std::max(commit_index_, step.outcome->commit_index);
      if (!node::is_transient_error(*error)) throw SqlException(*error);
      co_await resend_steps();
    } else {
      record_success(step);
      window_.pop_front();
    }
  }
}

// A step that has taken effect does nothing the second time.
Task<> SteppedLoad::resend_steps() {
  if (Clock::now() - progressed_at_ > kRetryTimeout) {
    Error error = *window_.front()->outcome->result.error;
    // No step is visible without the commit.
    if (error.sqlstate == sqlstate::kStatementCompletionUnknown)
      error = {sqlstate::kCannotConnectNow, "the COPY has lost contact with the master"};
    throw SqlException(std::move(error));
  }
  while (!std::ranges::all_of(window_, [](const auto& step) { return step->outcome.has_value(); }))
    co_await context_.event.wait();
  co_await pause_thread(kRetryDelay);
  for (const std::shared_ptr<SentStep>& step : window_) submit_step(step);
}

void SteppedLoad::record_success(const SentStep& step) {
  const sql::StatementResult& result = step.outcome->result.statements.at(0);
  progress_ = sql::decode_step_result<sql::LoadProgress>(result);
  commit_index_ = std::max(commit_index_, step.outcome->commit_index);
  progressed_at_ = Clock::now();
  min_latency_ = std::min(min_latency_, progressed_at_ - step.sent_at);
  if (step.row_count == 0) return;
  const auto row_duration = std::chrono::duration<double>(result.step_duration.value) / step.row_count;
  row_duration_ = row_duration_.count() == 0 ? row_duration : 0.75 * row_duration_ + 0.25 * row_duration;
  step_row_count_ = static_cast<size_t>(
      std::clamp(kStepDuration / row_duration_, 1.0, 2.0 * static_cast<double>(step.row_count)));
}

Task<> SteppedLoad::pause_thread(Duration duration) {
  co_await context_.client.pause_task(duration);
  check_interrupt();
}

void SteppedLoad::check_interrupt() const {
  if (std::optional<Error> error = node::poll_interrupt(interrupt_, Clock::now()))
    throw SqlException(std::move(*error));
}

}  // namespace quorate::pgwire
