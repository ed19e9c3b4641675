#include "node/change_driver.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <condition_variable>
#include <deque>

#include "base/sqlstate.h"
#include "base/thread.h"
#include "node/step_support.h"
#include "sql/long_changes/change_handler.h"
#include "sql/long_changes/change_store.h"
#include "transport/peer_libraries.h"

namespace quorate::node {
namespace {

using std::chrono::milliseconds;

// Followers install in log order, so every later vote waits this long.
constexpr Duration kStepDuration = std::chrono::microseconds(1500);
// While other commands commit, the steps of all changes together take this part of one thread's time.
constexpr double kBusyTimeShare = 1.0 / 3;
// Others commit if so many of their entries lie between two steps.
constexpr uint64_t kBusyEntryCount = 4;
constexpr Duration kMaxRoundTrip = milliseconds(100);
constexpr size_t kMaxWindowBytes = 4 * kMiB;
constexpr size_t kMaxWindowStepCount = 64;
constexpr size_t kFirstStepUnitCount = 64;
constexpr Duration kRetryDelay = milliseconds(50);
constexpr Duration kCheckpointDelay = milliseconds(10);
constexpr Duration kProgressInterval = milliseconds(500);

// The drivers that are submitting steps with a payload.
std::atomic<int> stepping_driver_count = 0;

// The driver has been stopped or replaced, or its change has ended.
struct DriverEnded {};

}  // namespace

// What other threads hand to the driver's. It may outlive both.
struct ChangeDriverThread::Events final : TaskQueue {
  void post(Callback<> task) override {
    update([&] { tasks.push_back(std::move(task)); });
  }
  void update(absl::FunctionRef<void()> change) {
    const std::lock_guard lock(mutex);
    change();
    condition.notify_one();
  }

  std::mutex mutex;
  std::condition_variable condition;
  std::deque<Callback<>> tasks;
  const std::shared_ptr<std::atomic<bool>> is_stopped = std::make_shared<std::atomic<bool>>(false);
  std::atomic<bool> is_finished = false;
};

class ChangeDriverThread::Driver final : public sql::ChangeDriver {
 public:
  Driver(Database& database, int64_t change_id, ConnectionId connection_id, std::shared_ptr<Events> events)
      : database_(database), id_(change_id), connection_id_(connection_id), events_(std::move(events)) {}
  Driver(const Driver&) = delete;
  ~Driver() override { stepping_driver_count -= is_stepping_ ? 1 : 0; }

  // Returns false if a step was too large. Another driver must then continue the change, with smaller ones.
  bool try_run_change(size_t first_unit_count) {
    step_unit_count_ = first_unit_count;
    add_step(sql::TakeOverChange{id_, driver_id_}, 0);
    wait_for_steps();
    try {
      read_snapshot([&](sql::TransactionContext&, const sql::SteppedChange& change) { change_ = change; });
      progress_ = change_.progress;
      spdlog::info(R"(advancing the schema change "{}" of table "{}")", change_.request.subject,
                   change_.request.table);
      sql::get_change_handler(change_.request.kind).drive_change(*this);
      add_advance(std::nullopt, 0, /*is_last=*/true);
      wait_for_steps();
    } catch (const SqlException& exception) {
      // The steps of an index have a bounded size, and a new driver would scan the table again.
      if (exception.get_error().sqlstate == sqlstate::kProgramLimitExceeded && failed_unit_count_ > 1 &&
          change_.request.kind != sql::ChangeKind::kIndex)
        return false;
      window_.clear();
      add_step(sql::FailChange{id_, driver_id_, exception.get_error()}, 0);
      wait_for_steps();
    }
    return true;
  }

 private:
  struct SentStep {
    std::string step;
    size_t unit_count = 0;
    Duration expected_duration{};
    TimePoint sent_at;
    std::optional<WriteOutcome> outcome;  // Events::mutex guards both until this is set.
    TimePoint finished_at;
  };

  const sql::SteppedChange& get_change() const override { return change_; }
  size_t get_step_unit_count() const override { return step_unit_count_; }
  void report_progress(sql::ChangeProgress progress) override { progress_ = std::move(progress); }
  void wait_for_steps() override { collect_outcomes(/*awaits_all=*/true); }
  std::string describe_peer_with_other_libraries() const override {
    return transport::describe_peer_with_other_libraries();
  }
  void check_interrupt() const override {
    if (*events_->is_stopped) throw DriverEnded();
  }

  void read_snapshot(
      absl::FunctionRef<void(sql::TransactionContext&, const sql::SteppedChange&)> read) override {
    if (step_count_ == 0 ? !change_.request.table.empty() : Clock::now() > stepped_at_ + kProgressInterval) {
      collect_outcomes(/*awaits_all=*/false);
      add_advance(std::nullopt, 0);
    }
    for (;; pause_until(Clock::now() + kRetryDelay)) {
      try {
        bool is_current = false;
        open_snapshot()->inspect([&](sql::TransactionContext& context) {
          const std::optional<sql::SteppedChange> change = sql::find_change(context, id_);
          is_current = change && change->driver_id == driver_id_;
          if (is_current) read(context, *change);
        });
        if (!is_current) throw DriverEnded();
        return;
      } catch (const SqlException& exception) {
        check_interrupt();
        const Error& error = exception.get_error();
        if (!is_transient_error(error) && error.sqlstate != sqlstate::kSerializationFailure) throw;
      }
    }
  }

  void submit_step(std::string payload, size_t unit_count) override {
    if (!std::exchange(is_stepping_, true)) ++stepping_driver_count;
    collect_outcomes(/*awaits_all=*/false);
    // A full page cache would stop all writes. Others may keep it dirty for ever, so the steps only slow
    // down.
    if (database_.is_checkpoint_behind()) pause_until(Clock::now() + kCheckpointDelay);
    pause_until(next_step_at_);
    add_advance(std::move(payload), unit_count);
    // Steps that were delayed must not catch up all at once.
    next_step_at_ =
        std::max(next_step_at_, stepped_at_ - kStepDuration) +
        std::chrono::duration_cast<Duration>(window_.back()->expected_duration / get_time_share());
  }

  double get_time_share() const {
    return (is_busy_ ? kBusyTimeShare : 1.0) / std::max(1, stepping_driver_count.load());
  }

  std::unique_ptr<LocalTransaction> open_snapshot() {
    const auto opened = std::make_shared<std::optional<LocalTransactionOrError>>();
    database_.begin_local({.is_linearizable = false,
                           .min_commit_index = commit_index_,
                           .interrupt = {TimePoint::max(), events_->is_stopped},
                           .reader_queue = events_},
                          [opened, events = std::weak_ptr(events_)](LocalTransactionOrError value) {
                            if (const auto alive = events.lock())
                              alive->update([&] { *opened = std::move(value); });
                          });
    wait_until([&] { return opened->has_value(); });
    if (const auto* error = std::get_if<Error>(&**opened)) throw SqlException(*error);
    return std::get<0>(std::move(**opened));
  }

  void add_advance(std::optional<std::string_view> payload, size_t unit_count, bool is_last = false) {
    add_step(sql::AdvanceChange{id_, driver_id_, step_count_++, progress_, is_last, payload}, unit_count);
    stepped_at_ = Clock::now();
  }

  void add_step(const sql::Step& step, size_t unit_count) {
    const auto duration =
        std::chrono::duration_cast<Duration>(unit_duration_ * static_cast<double>(unit_count));
    send_step(window_.emplace_back(std::make_shared<SentStep>(
        SentStep{encode(step), unit_count, duration == Duration() ? kStepDuration : duration})));
  }

  void send_step(const std::shared_ptr<SentStep>& step) {
    step->sent_at = Clock::now();
    step->outcome.reset();
    database_.submit_write(make_step_request(step->step, connection_id_, Priority::kLow),
                           [step, events = events_](WriteOutcome outcome) {
                             events->update([&] {
                               step->outcome = std::move(outcome);
                               step->finished_at = Clock::now();
                             });
                           });
  }

  // A follower that is slower than the master then lags by only a few steps.
  bool is_window_full() const {
    Duration duration{};
    size_t byte_count = 0;
    for (const std::shared_ptr<SentStep>& step : window_) {
      duration += step->expected_duration;
      byte_count += step->step.size();
    }
    return duration >= std::min(min_latency_, kMaxRoundTrip) * get_time_share() + 2 * kStepDuration ||
           window_.size() >= kMaxWindowStepCount ||
           byte_count >= std::min(kMaxWindowBytes, get_memory_shares().outstanding_write_bytes / 4);
  }

  // Waits until the window has room, or is empty. Throws the error of the first step that has failed.
  void collect_outcomes(bool awaits_all) {
    while (!window_.empty()) {
      const SentStep& step = *window_.front();
      bool has_outcome = false;
      wait_until(
          [&] { return (has_outcome = step.outcome.has_value()) || (!awaits_all && !is_window_full()); });
      if (!has_outcome) return;
      if (const std::optional<Error>& error = step.outcome->result.error) {
        if (!is_transient_error(*error)) {
          failed_unit_count_ = step.unit_count;
          throw SqlException(*error);
        }
        resend_steps();
      } else {
        record_success(step);
        window_.pop_front();
      }
    }
  }

  // A step that has taken effect does nothing the second time.
  void resend_steps() {
    wait_until([&] {
      return std::ranges::all_of(window_, [](const auto& step) { return step->outcome.has_value(); });
    });
    pause_until(Clock::now() + kRetryDelay);
    for (const std::shared_ptr<SentStep>& step : window_) send_step(step);
  }

  void record_success(const SentStep& step) {
    const sql::StatementResult& result = step.outcome->result.statements.at(0);
    if (!sql::decode_step_result<bool>(result)) throw DriverEnded();
    const Index index = std::max(commit_index_, step.outcome->commit_index);
    if (index - commit_index_ > kBusyEntryCount) busy_at_ = step.finished_at;
    is_busy_ = step.finished_at - busy_at_ < kMaxRoundTrip;
    commit_index_ = index;
    if (step.unit_count == 0) return;
    min_latency_ = std::min(min_latency_, step.finished_at - step.sent_at);
    // One step that has lost its CPU must not shrink the next ones much.
    auto duration = std::chrono::duration<double>(result.step_duration.value) / step.unit_count;
    if (unit_duration_.count() != 0)
      duration = 0.75 * unit_duration_ + 0.25 * std::min(duration, 4 * unit_duration_);
    unit_duration_ = duration;
    step_unit_count_ = static_cast<size_t>(
        std::clamp(kStepDuration / unit_duration_, 1.0, 2.0 * static_cast<double>(step.unit_count)));
  }

  // Runs the posted tasks meanwhile. `condition` is called under Events::mutex.
  void wait_until(absl::FunctionRef<bool()> condition, TimePoint deadline = TimePoint::max()) {
    std::unique_lock lock(events_->mutex);
    for (check_interrupt(); !condition() && Clock::now() < deadline; check_interrupt()) {
      if (events_->tasks.empty()) {
        events_->condition.wait_until(lock, std::min(deadline, Clock::now() + std::chrono::hours(1)));
        continue;
      }
      Callback<> task = std::move(events_->tasks.front());
      events_->tasks.pop_front();
      lock.unlock();
      task();
      lock.lock();
    }
  }

  void pause_until(TimePoint time) {
    wait_until([] { return false; }, time);
  }

  Database& database_;
  const int64_t id_;
  const ConnectionId connection_id_;
  const std::shared_ptr<Events> events_;
  const int64_t driver_id_ = generate_random_id();

  sql::SteppedChange change_;
  sql::ChangeProgress progress_;
  std::deque<std::shared_ptr<SentStep>> window_;
  uint64_t step_count_ = 0;
  Index commit_index_;  // Of the last step that has succeeded.
  TimePoint stepped_at_;
  TimePoint next_step_at_;
  TimePoint busy_at_;
  bool is_busy_ = true;
  bool is_stepping_ = false;
  Duration min_latency_ = Duration::max();
  size_t step_unit_count_ = 0;
  size_t failed_unit_count_ = 0;
  std::chrono::duration<double> unit_duration_{};  // A moving average.
};

ChangeDriverThread::ChangeDriverThread(Database& database, int64_t change_id, ConnectionId connection_id)
    : events_(std::make_shared<Events>()),
      thread_(start_thread("schema_change", [&database, change_id, connection_id, events = events_] {
        const absl::Cleanup finish = [&] { events->is_finished = true; };
        try {
          size_t unit_count = kFirstStepUnitCount;
          while (!Driver(database, change_id, connection_id, events).try_run_change(unit_count))
            unit_count = 1;
        } catch (const DriverEnded&) {
          spdlog::debug("the driver of schema change {} has ended early", change_id);
        } catch (const SqlException& exception) {
          spdlog::warn("the schema change {} will start again: {}", change_id, exception.what());
        }
      })) {}

ChangeDriverThread::~ChangeDriverThread() {
  request_stop();
}

void ChangeDriverThread::request_stop() {
  events_->update([&] { *events_->is_stopped = true; });
}

bool ChangeDriverThread::is_finished() const {
  return events_->is_finished;
}

}  // namespace quorate::node
