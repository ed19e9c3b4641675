#include "execution/master/master.h"

#include <spdlog/spdlog.h>

#include "base/memory/memory_shares.h"
#include "base/metrics.h"
#include "execution/crash_guard.h"
#include "execution/interrupt_errors.h"
#include "execution/long_task.h"
#include "execution/master/request_retention.h"
#include "sql/local_failure.h"
#include "sql/statement_statistics.h"

namespace quorate::execution {
namespace {

constexpr size_t kTasksPerWorker = 12;
// An entry holds about four page versions until it commits.
constexpr size_t kCacheBytesPerUnappliedEntry = 64 * kKiB;

// After this many conflicts a task reserves what it read, and after the second count, everything.
constexpr int kConflictsBeforeReservation = 4;
constexpr int kConflictsBeforeExclusion = 8;
// A task this long reserves after its first conflict.
constexpr Duration kLongAttemptDuration = std::chrono::milliseconds(2);

// Before a crashed master restarts: for the failure to commit, and for the reply to a client of this node.
constexpr Duration kCrashCommitTimeout = std::chrono::seconds(1);
constexpr Duration kCrashPollInterval = std::chrono::milliseconds(20);

constexpr Duration kBusyJobDeferral = std::chrono::seconds(1);

constexpr uint64_t kAttemptsPerAdaptation = 256;
constexpr uint64_t kSampledTaskInterval = 16;

// Turns a task into one that only records `error`.
void replace_with_failure(Task& task, const Error& error) {
  task.work =
      encode(task.is_job() ? Work(RunJob{static_cast<int64_t>(task.id.number), error}) : Work(Reject{error}));
}

bool is_failure(const Work& work) {
  const auto* job = std::get_if<RunJob>(&work);
  return std::holds_alternative<Reject>(work) || (job != nullptr && job->failure);
}

// No client retries a job, so it outlasts this node's own trouble. It also waits if even its failure cannot
// be recorded.
bool must_defer_job(const Task& task, const Error& error) {
  return error.sqlstate == sqlstate::kBusy || error.sqlstate == sqlstate::kCannotConnectNow ||
         sql::is_resource_failure(error) || is_failure(decode<Work>(task.work));
}

}  // namespace

Master::Master(Replica& replica, const CrashHistory& crashes, Options options)
    : replica_(replica),
      crashes_(crashes),
      irreproducible_commands_(std::move(options.irreproducible_commands)),
      request_id_retention_(options.request_id_retention),
      sequencer_(replica, options.term, options.origin, std::move(options.on_sealed)),
      workers_({.thread_name = "execute",
                .max_thread_count = CommandQueue::kMaxRunningCount,
                .concurrency = max_concurrency_,
                .tasks_per_worker = kTasksPerWorker,
                .is_paused = true,
                .run_task = [this] { return run_task(); },
                .get_ready_count = [this] { return get_ready_count(); }}),
      jobs_(replica.get_records(), [this](std::span<const int64_t> job_ids) { start_jobs(job_ids); }) {
  replica_.get_records().set_has_overlay(true);
  replica_.get_record_store().start_key_filter();
}

// Workers call `jobs_`, which is destroyed first.
Master::~Master() {
  workers_.pause();
  replica_.get_records().set_has_overlay(false);
}

void Master::submit(Task task) {
  if (irreproducible_commands_.contains(task.id)) {
    replace_with_failure(task, {sqlstate::kInternalError, "the other nodes could not reproduce the command"});
  } else if (task.is_job() && crashes_.has_job_crashed(task.id.number)) {
    replace_with_failure(task, make_crash_error("a fatal signal in an earlier run"));
  } else if (!task.is_job() && queue_.get_queued_bytes() > get_memory_shares().master_queue_bytes) {
    replace_with_failure(task, {sqlstate::kBusy, "the master's queue is full", "retry_after_ms=500"});
  }
  queue_.push(std::move(task));
}

void Master::poll() {
  const Index applied_index = replica_.get_applied_index();
  queue_.set_backlog(replica_.get_installed_index() - applied_index,
                     replica_.get_records().get_pending_job_count());
  parked_tasks_.resume_due_tasks();
  workers_.wake_workers();
}

void Master::pause() {
  workers_.pause();
  sequencer_.seal_batches();
}

void Master::start_jobs(std::span<const int64_t> job_ids) {
  const TimePoint now = Clock::now();
  for (const int64_t job_id : job_ids) {
    const auto number = static_cast<uint64_t>(job_id);
    submit({.id = {{}, number},
            .connection_id = number,
            .received_at = now,
            .work = encode(Work(RunJob{job_id}))});
  }
  poll();
}

size_t Master::get_ready_count() const {
  const Index applied_index = replica_.get_applied_index();
  const uint64_t unapplied_count = replica_.get_installed_index() - applied_index;
  const size_t cache_bytes = replica_.get_page_cache_bytes();
  // Large uncommitted entries are few, but count in the dirty bytes.
  const bool is_full =
      unapplied_count > cache_bytes / kCacheBytesPerUnappliedEntry ||
      (unapplied_count > 0 && replica_.is_page_cache_full()) ||
      replica_.get_records().get_unapplied_bytes() > replica_.get_max_unapplied_record_bytes();
  if (is_full || replica_.is_backlogged()) return 0;
  // A deep lane justifies a whole worker, but no more than one.
  return std::min(queue_.get_task_count(), queue_.get_ready_count() * kTasksPerWorker);
}

bool Master::run_task() {
  static const metrics::Phase queue_phase("queue");
  static const metrics::Phase execute_phase("execute");
  static const metrics::Phase job_phase("execute_job");
  CommandQueue::Lane* lane = get_ready_count() == 0 ? nullptr : queue_.pop();
  if (lane == nullptr) return false;

  Task& task = lane->get_current_task();
  const TimePoint started_at = Clock::now();
  if (task.is_job()) jobs_.release_job(static_cast<int64_t>(task.id.number));
  Run run{*lane, task};
  const Progress progress = execute_until_sequenced(run);
  if (task.reservation_ticket != 0) parked_tasks_.release(task);
  if (progress == Progress::kAbandoned) {
    task.long_task.reset();
    queue_.requeue(*lane);
  } else if (progress == Progress::kThrottled) {
    task.long_task.reset();
    queue_.throttle(*lane, run.usage.pending_job_delta);
  } else if (progress == Progress::kDeferred) {
    task.long_task.reset();
    parked_tasks_.defer(*lane, Clock::now() + run.deferral);
  } else if (progress == Progress::kReserved) {
    parked_tasks_.park(*lane, run.blocked_write_set);
  } else {
    run.usage.execution_time = Clock::now() - started_at - run.follower_wait;
    if (task.id.number % kSampledTaskInterval == 0) {
      if (!task.is_job()) queue_phase.observe(started_at - task.received_at);
      (task.is_job() ? job_phase : execute_phase).observe(run.usage.execution_time);
    }
    queue_.finish(*lane, run.usage);
  }
  return true;
}

Master::Progress Master::execute_until_sequenced(Run& run) {
  Task& task = run.task;
  if (!task.parked_read_set.empty()) {
    sequencer_.reserve(task, std::exchange(task.parked_read_set, {}), task.parked_snapshot_index);
    if (task.long_task && task.long_task->inputs) announce_task(task);
  }
  while (true) {
    try {
      if (const Progress progress = run_attempt(run); progress != Progress::kConflict) return progress;
    } catch (const SqlException& exception) {
      if (task.is_job() && must_defer_job(task, exception.get_error())) {
        run.deferral = kBusyJobDeferral;
        return Progress::kDeferred;
      }
      replace_with_failure(task, exception.get_error());
      task.long_task.reset();
    } catch (const AttemptAbandoned&) {
      return Progress::kAbandoned;
    }
  }
}

Master::Progress Master::run_attempt(Run& run) {
  Task& task = run.task;
  const Work work = decode<Work>(task.work);
  const TimePoint started_at = Clock::now();
  int check_count = 0;
  const auto check = [&] {
    if (workers_.is_paused()) throw AttemptAbandoned();
    if (!is_failure(work)) check_limits(run.lane, started_at);
    if (++check_count == kLongTaskCheckCount) start_long_task(task);
  };
  check();
  ReusableInputs reusable_inputs = task.long_task ? task.long_task->reusable_inputs : ReusableInputs{};
  RecordingEnvironment environment(replica_.get_records(), reusable_inputs, check);
  Attempt attempt = execute_work(task, work, environment);
  run.usage.pending_job_delta = attempt.records.pending_job_delta;
  if (task.is_job())
    check_job_backlog(replica_.get_records().get_pending_job_count(), run.usage.pending_job_delta);
  if (queue_.must_throttle(run.lane, run.usage.pending_job_delta)) return Progress::kThrottled;
  environment.add_read_set_to(attempt.read_set);
  if (const std::optional<int64_t> time_ms = environment.get_oldest_request_time_ms()) {
    check_request_time(replica_, sequencer_, request_id_retention_, *time_ms);
  }

  if (attempt.read_set.size() + attempt.write_set.size() >= kLongTaskResourceCount) start_long_task(task);
  if (task.long_task) {
    const Duration execution_time = Clock::now() - started_at;
    if (should_announce(task, attempt, execution_time)) {
      task.long_task->reusable_inputs = reusable_inputs;
      const auto progress = prepare_followers(run, attempt, environment.get_inputs(), execution_time);
      if (progress) return *progress;
    }
  }
  return sequence_attempt(run, attempt, environment.get_inputs(), started_at);
}

Attempt Master::execute_work(const Task& task, const Work& work, RecordingEnvironment& environment) {
  const auto on_crash = [&](const Error& error) { fail_crashed_task(task, error); };
  const CrashGuard guard(on_crash);
  try {
    return {replica_.get_pages(), work, environment, replica_.get_max_overlay_bytes()};
  } catch (const SqlException&) {
    throw;
  } catch (const std::exception& exception) {
    if (is_failure(work) || !is_failure_of_work(exception)) throw;
    spdlog::error("{} {} fails: {}", task.is_job() ? "job" : "command", task.id.number, exception.what());
    throw SqlException(make_crash_error(exception.what()));
  }
}

// With the failure in the followers' logs, no later master executes the task. This node no longer flushes its
// own log, so without followers only the crash history keeps a job from running again.
void Master::fail_crashed_task(const Task& task, const Error& error) {
  spdlog::critical("{} {} fails: {}", task.is_job() ? "job" : "command", task.id.number, error.message);
  if (task.is_job()) crashes_.record_job_crash(task.id.number);
  Task failure{.id = task.id, .reservation_ticket = 1};  // No reservation is older.
  replace_with_failure(failure, error);
  const auto ignore_interrupts = [] {};
  for (bool is_sequenced = false; !is_sequenced;) {
    ReusableInputs reusable_inputs;
    RecordingEnvironment environment(replica_.get_records(), reusable_inputs, ignore_interrupts);
    Attempt attempt(replica_.get_pages(), decode<Work>(failure.work), environment,
                    replica_.get_max_overlay_bytes());
    environment.add_read_set_to(attempt.read_set);
    is_sequenced = sequencer_.sequence(failure, environment.get_inputs(), attempt) ==
                   Sequencer::ValidationResult::kValid;
  }
  const Index index = replica_.get_installed_index();
  const TimePoint deadline = Clock::now() + kCrashCommitTimeout;
  for (bool is_committed = false; !is_committed && Clock::now() < deadline;) {
    is_committed = replica_.get_commit_index() >= index;
    std::this_thread::sleep_for(kCrashPollInterval);
  }
}

Master::Progress Master::sequence_attempt(Run& run, Attempt& attempt, std::string_view inputs,
                                          TimePoint started_at) {
  const Sequencer::ValidationResult validation = sequencer_.sequence(run.task, inputs, attempt);
  adapt_concurrency(validation != Sequencer::ValidationResult::kValid);
  if (validation == Sequencer::ValidationResult::kReserved) return block_task(run, attempt);
  if (validation == Sequencer::ValidationResult::kConflict) {
    reserve_after_conflict(run, attempt, Clock::now() - started_at);
    return Progress::kConflict;
  }
  return Progress::kSequenced;
}

Master::Progress Master::block_task(Run& run, const Attempt& attempt) {
  run.task.parked_read_set.assign(attempt.read_set.begin(), attempt.read_set.end());
  run.task.parked_snapshot_index = attempt.snapshot_index;
  run.blocked_write_set = attempt.write_set;
  return Progress::kReserved;
}

void Master::reserve_after_conflict(Run& run, const Attempt& attempt, Duration execution_time) {
  if (++run.conflict_count < kConflictsBeforeReservation && execution_time <= kLongAttemptDuration) return;
  sequencer_.reserve(run.task, attempt.read_set, attempt.snapshot_index);
  if (run.conflict_count >= kConflictsBeforeExclusion) sequencer_.reserve_everything(run.task);
}

void Master::check_limits(const CommandQueue::Lane& lane, TimePoint started_at) {
  const Task& task = lane.get_current_task();
  if (lane.is_cancelled()) throw SqlException(make_cancellation_error());
  const TimePoint now = Clock::now();
  if (now > task.deadline) throw SqlException(make_timeout_error());
  check_default_time_limit(task.deadline, now - started_at);
}

// On hot pages parallel attempts only invalidate each other, so the master falls back to one worker,
// which never conflicts, and probes for more from there.
void Master::adapt_concurrency(bool has_conflicted) {
  static auto& conflict_total =
      metrics::get_counter("quorate_conflicts_total", "Attempts that failed validation");
  if (has_conflicted) {
    ++conflict_count_;
    sql::count_statement_conflict();
  }
  if (++attempt_count_ % kAttemptsPerAdaptation != 0) return;
  const uint64_t conflict_count = conflict_count_.exchange(0);
  conflict_total.Increment(static_cast<double>(conflict_count));
  size_t concurrency = concurrency_;
  if (conflict_count > kAttemptsPerAdaptation * 2 / 5) {
    concurrency = std::max<size_t>(concurrency / 2, 1);
  } else if (conflict_count < kAttemptsPerAdaptation / 4 &&
             attempt_count_ / kAttemptsPerAdaptation % 4 == 0) {
    concurrency = std::min(concurrency + 1, max_concurrency_);
  }
  concurrency_ = concurrency;
  workers_.set_concurrency(concurrency);
}

}  // namespace quorate::execution
