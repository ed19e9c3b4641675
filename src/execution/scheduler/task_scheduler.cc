#include "execution/scheduler/task_scheduler.h"

#include "base/sqlstate.h"
#include "dialect/lock.h"
#include "execution/scheduler/work_budget.h"
#include "sql/local_failure.h"

namespace quorate::execution {
namespace {

using std::chrono::milliseconds;

// After this many conflicts a task reserves what it read, and after the second count, everything.
constexpr int kConflictsBeforeReservation = 4;
constexpr int kConflictsBeforeExclusion = 8;
// A long task would stop all writes for long, so until this count it reserves only its b-trees instead.
constexpr int kLongTaskConflictsBeforeExclusion = 16;
constexpr uint64_t kAttemptsPerAdaptation = 256;
constexpr Duration kInterruptScanInterval = milliseconds(20);

constexpr Duration kMinIdleAnnouncedExecutionTime = milliseconds(500);  // If no short task ran meanwhile.
// The steps of a long change take about one budget by design, and would otherwise take twice as long.
constexpr Duration kMinAnnouncedStepTime = 8 * kWorkBudget;
// An announcement sends the work a second time, which delays later entries as its execution would. This is
// half of a link of 1 Gbit/s.
constexpr size_t kAnnouncedBytesPerMicrosecond = 64;
// A follower can also lose an announcement without a new connection. The interval doubles with each copy.
constexpr Duration kMinAnnouncementRepeatInterval = milliseconds(1000);

// A job that needs a reservation stops the writers of its pages. It first waits this multiple of its
// execution time, so that a chain of such jobs stops them for a small share of the time.
constexpr int kJobDeferralFactor = 20;
constexpr Duration kMinJobDeferral = milliseconds(1000);  // Unique jobs are this far apart anyway.
constexpr Duration kMaxJobDeferral = milliseconds(10'000);
// A job whose successors do not fit the backlog waits while other jobs shorten it. The backlog may hold only
// jobs like it, so the wait ends after this long without progress, or if this many jobs are parked.
constexpr Duration kBacklogProgressTimeout = std::chrono::seconds(10);
constexpr size_t kMaxBacklogParkedJobCount = 4096;
// Further jobs that this node's trouble has stopped are evicted.
constexpr size_t kMaxDeferredJobCount = 1024;
// Further jobs that meet a lock are deferred. The lock table's time is quadratic in the waiters of one table.
constexpr size_t kMaxLockWaiterCount = 1024;
constexpr size_t kQueuedBytesPerLockWaiterByte = 4;

Error make_load_queue_error() {
  return {sqlstate::kBusy, "too many writes are waiting for a large COPY or a new index",
          "retry_after_ms=1000"};
}

// No client retries a job, so it outlasts this node's own trouble. It also waits if even its failure cannot
// be recorded.
bool must_defer_job(const Task& task, const Error& error) {
  return error.sqlstate == sqlstate::kBusy || error.sqlstate == sqlstate::kCannotConnectNow ||
         sql::is_resource_failure(error) || is_failure(decode<Work>(*task.work));
}

// Returns whether `run` was waiting for followers.
bool end_follower_wait(TaskScheduler::Run& run, TimePoint now) {
  const std::optional<TimePoint> wait_started_at = std::exchange(run.wait_started_at, std::nullopt);
  if (wait_started_at) run.follower_wait += now - *wait_started_at;
  return wait_started_at.has_value();
}

}  // namespace

TaskScheduler::TaskScheduler(ConflictTable& conflicts, Options options)
    : conflicts_(conflicts), options_(std::move(options)) {}

void TaskScheduler::submit(Task task) {
  if (options_.irreproducible_commands.contains(task.id)) {
    task.replace_with_failure({sqlstate::kInternalError, "the other nodes could not reproduce the command"});
    if (task.is_job()) options_.irreproducible_commands.erase(task.id);  // `retry_job` keeps the ID.
  } else if (!task.is_job() && !queue_.has_room(task, options_.max_queued_bytes)) {
    task.replace_with_failure({sqlstate::kBusy, "the master's queue is full", "retry_after_ms=500"});
  } else if (!load_waiters_.try_admit_command(task)) {
    task.replace_with_failure(make_load_queue_error());
  }
  queue_.push(std::move(task));
}

void TaskScheduler::cancel(OriginId origin, uint64_t connection_id) {
  queue_.cancel(origin, connection_id);
  load_waiters_.resume_connection({origin, connection_id}, ticked_at_);
}

void TaskScheduler::tick(TimePoint now, uint64_t unapplied_entry_count, int64_t pending_job_count) {
  ticked_at_ = now;
  pending_job_count_ = pending_job_count;
  queue_.set_backlog(unapplied_entry_count, pending_job_count);
  while (!deferred_lanes_.empty() && deferred_lanes_.begin()->first <= now)
    queue_.unpark(*deferred_lanes_.extract(deferred_lanes_.begin()).mapped(), CommandQueue::Turn::kLast);
  resume_backlog_waiters(now);
  load_waiters_.resume_expired(now);
  long_tasks_.resume_jobs();
  if (now < next_interrupt_scan_at_) return;
  next_interrupt_scan_at_ = now + kInterruptScanInterval;
  queue_.resume_interrupted_tasks(now);
  long_tasks_.resume_interrupted_tasks(now);
  reservations_.resume_interrupted_tasks(now);
  for (auto next = lock_waiters_.begin(); next != lock_waiters_.end();) {
    if (const auto [id, lane] = *next++; lane->is_interrupted(now)) resume_lock_waiter(id, now);
  }
}

std::optional<TaskScheduler::Run> TaskScheduler::start_task(TimePoint now) {
  CommandQueue::Lane* lane = queue_.pop();
  if (lane == nullptr) return std::nullopt;
  Task& task = lane->get_current_task();
  Run run{.lane = *lane,
          .task = task,
          .started_at = now,
          .schema_change_count = schema_change_count_,
          .load_change_count = load_change_count_};
  if (!task.parked_read_set.empty()) {
    reservations_.reserve(task, std::exchange(task.parked_read_set, {}), task.parked_snapshot_index);
    if (task.long_task && task.long_task->inputs) request_announcement(run);
  }
  return run;
}

TaskScheduler::Action TaskScheduler::finish_attempt(Run& run, const AttemptOutcome& outcome, TimePoint now) {
  const bool has_waited = end_follower_wait(run, now);
  if (!has_waited) {
    run.pending_job_delta = outcome.pending_job_delta;
    run.changes_schema = outcome.changes_schema;
    if (run.task.is_job() && run.pending_job_delta > 0 &&
        pending_job_count_ + run.pending_job_delta > kMaxPendingJobCount)
      return wait_for_backlog(run, now);
    if (queue_.must_throttle(run.lane, run.pending_job_delta)) {
      end_run(run);
      run.task.long_task.reset();
      queue_.throttle(run.lane, run.pending_job_delta);
      return Action::kStop;
    }
    if (is_long_attempt(outcome)) make_long(run.task);
    if (should_announce(run.task, outcome)) return prepare_followers(run, outcome, now);
  }
  const Action action = validate_attempt(run, outcome);
  if (has_waited && action == Action::kInstall && !are_followers_ready(run.task, now)) {
    run.wait_started_at = now;
    return Action::kWaitForFollowers;
  }
  // An older task has written what it read, so the followers' attempts are stale too.
  if (has_waited && action == Action::kExecute) request_announcement(run);
  adapt_concurrency(action != Action::kInstall);
  return action;
}

bool TaskScheduler::is_long_attempt(const AttemptOutcome& outcome) {
  return WorkDone{.resource_count = outcome.read_set.size() + outcome.write_set.size(),
                  .has_used_long_cpu_time = outcome.has_used_long_cpu_time}
      .exceeds_budget();
}

TaskScheduler::Action TaskScheduler::validate_attempt(Run& run, const AttemptOutcome& outcome) {
  if (const uint64_t ticket =
          reservations_.find_blocking_ticket(run.task, outcome.read_set, outcome.write_set);
      ticket != 0) {
    run.task.parked_read_set.assign(outcome.read_set.begin(), outcome.read_set.end());
    run.task.parked_snapshot_index = outcome.snapshot_index;
    end_run(run);
    reservations_.park(run.lane, ticket);
    return Action::kStop;
  }
  if (outcome.is_valid) return Action::kInstall;
  reserve_after_conflict(run, outcome.read_set, outcome.snapshot_index, outcome.execution_time > kWorkBudget);
  return Action::kExecute;
}

void TaskScheduler::reserve_after_conflict(Run& run, std::span<const Resource> read_set, Index snapshot_index,
                                           bool is_expensive) {
  if (++run.conflict_count < kConflictsBeforeReservation && !is_expensive) return;
  reservations_.reserve(run.task, read_set, snapshot_index);
  if (run.conflict_count < kConflictsBeforeExclusion) return;
  if (run.task.long_task && run.conflict_count < kLongTaskConflictsBeforeExclusion) {
    reservations_.reserve_btrees(run.task);
  } else {
    reservations_.reserve_everything(run.task);
  }
}

// An announcement adds to a task's latency, which only pays if there are short tasks to protect. They may
// also arrive while followers execute the task.
bool TaskScheduler::should_announce(const Task& task, const AttemptOutcome& outcome) const {
  if (!task.long_task || task.is_replaced_with_failure) return false;
  if (task.long_task->inputs) return true;
  if (task.is_step && outcome.execution_time < kMinAnnouncedStepTime) return false;
  if (outcome.execution_time < std::chrono::microseconds(task.work->size() / kAnnouncedBytesPerMicrosecond))
    return false;
  if (last_short_index_ > outcome.snapshot_index) return outcome.execution_time >= kWorkBudget;
  return outcome.execution_time >= kMinIdleAnnouncedExecutionTime && preparations_.has_followers;
}

// Followers install in log order, so work that they first saw in its own entry would delay every later vote
// by its execution time. The master therefore reserves what a long task read, announces it, and sequences it
// only once a quorum has reported that it has executed it.
TaskScheduler::Action TaskScheduler::prepare_followers(Run& run, const AttemptOutcome& outcome,
                                                       TimePoint now) {
  Task& task = run.task;
  const Duration deferral = std::min(outcome.execution_time * kJobDeferralFactor, kMaxJobDeferral);
  if (task.is_job() && !task.was_deferred && deferral > kMinJobDeferral && !outcome.is_valid) {
    task.was_deferred = true;
    return defer_job(run, now + deferral, now);
  }

  const bool is_announced = std::exchange(task.long_task->inputs, outcome.inputs) == outcome.inputs;
  task.long_task->reusable_inputs = *outcome.reusable_inputs;
  task.long_task->execution_time = outcome.execution_time;
  const Action action = validate_attempt(run, outcome);
  if (action == Action::kStop) return action;
  reservations_.reserve(task, outcome.read_set, outcome.snapshot_index);
  // After a conflict, followers execute it beside the next attempt. Their snapshot can precede that
  // attempt's, and if the two differ in what it reads, they may never finish.
  const Index announcement_index = task.long_task->announcement_index;
  if (!is_announced || action == Action::kExecute || announcement_index == Index{} ||
      (announcement_index < outcome.snapshot_index &&
       conflicts_.has_write_after(outcome.read_set, announcement_index)))
    request_announcement(run);
  if (action == Action::kExecute) return action;
  run.wait_started_at = now;
  return Action::kWaitForFollowers;
}

void TaskScheduler::request_announcement(Run& run) {
  run.must_announce = true;
  run.task.long_task->announcement_index = {};
}

void TaskScheduler::record_announcement(Run& run, Index index, TimePoint now) {
  LongTask& long_task = *run.task.long_task;
  run.must_announce = false;
  if (long_task.announcement_index == Index{}) {
    long_task.announcement_index = index;
    long_task.quorum_prepared_at.reset();
    long_task.repeat_interval = std::max(long_task.execution_time, kMinAnnouncementRepeatInterval);
  }
  if (index == long_task.announcement_index || now >= long_task.repeat_at) {
    long_task.repeat_interval *= 2;
    long_task.repeat_at = now + long_task.repeat_interval;
  }
  long_task.connection_count = preparations_.connection_count;
}

// After a deadline or a cancellation, the worker fails the attempt. After an older task's entry it validates
// the attempt again, since followers may never finish on a snapshot that differs in what it reads.
bool TaskScheduler::poll_followers(Run& run, TimePoint now) {
  if (run.lane.is_interrupted(now) || reservations_.take_overtaken_flag(run.task) ||
      are_followers_ready(run.task, now))
    return true;
  const LongTask& long_task = *run.task.long_task;
  if (!long_task.quorum_prepared_at &&
      (now >= long_task.repeat_at || long_task.connection_count != preparations_.connection_count))
    run.must_announce = true;
  return false;
}

// A node that no quorum needs delays its own clients while it executes the entry. So it gets the task's
// execution time more, but must not make the task miss its deadline.
bool TaskScheduler::are_followers_ready(const Task& task, TimePoint now) {
  LongTask& long_task = *task.long_task;
  const Readiness readiness = preparations_.get_readiness(long_task.announcement_index);
  if (readiness == Readiness::kNoQuorum) {
    long_task.quorum_prepared_at.reset();
    return false;
  }
  const TimePoint prepared_at =
      long_task.quorum_prepared_at.emplace(long_task.quorum_prepared_at.value_or(now));
  return readiness == Readiness::kAllReachableNodes ||
         now - prepared_at >= std::min(long_task.execution_time, (task.deadline - prepared_at) / 2);
}

Duration TaskScheduler::finish_task(Run& run, Index index, TimePoint now) {
  if (!run.task.long_task) last_short_index_ = index;
  if (run.task.reservation_ticket != 0) reservations_.flag_overtaken_tasks(run.task);
  if (run.task.is_job() && run.pending_job_delta < 0 && !run.task.is_replaced_with_failure)
    backlog_full_since_.reset();
  if (run.changes_schema) record_schema_change(run.task, now);
  end_run(run);
  const Duration execution_time = now - run.started_at - run.follower_wait;
  queue_.finish(run.lane, {execution_time, run.pending_job_delta});
  return execution_time;
}

bool TaskScheduler::try_continue_long_attempt(Run& run) {
  if (!long_tasks_.try_acquire(run.lane)) return false;
  make_long(run.task);
  return true;
}

void TaskScheduler::make_long(Task& task) {
  if (!task.long_task) task.long_task = std::make_shared<LongTask>(conflicts_);
}

void TaskScheduler::postpone_task(Run& run) {
  end_run(run);
  run.task.long_task.reset();
  long_tasks_.postpone(run.lane);
}

void TaskScheduler::fail_stale_attempt(Run& run, std::span<const Resource> read_set, Index snapshot_index) {
  reserve_after_conflict(run, read_set, snapshot_index, /*is_expensive=*/true);
  if (run.task.long_task) run.task.long_task->inputs.reset();  // An earlier announcement is stale too.
}

TaskScheduler::Action TaskScheduler::fail_attempt(Run& run, const Error& error, TimePoint now) {
  end_follower_wait(run, now);
  if (error.sqlstate == sql::kLockNotAvailable) return wait_for_load(run, error, now);
  // Jobs that each fit a memory pool, but not together, would otherwise fail each other for ever.
  if (run.task.is_job() && error.sqlstate == sqlstate::kBusy && !run.task.has_sole_permit) {
    reservations_.release(run.task);
    run.task.long_task.reset();
    long_tasks_.postpone_until_alone(run.lane);
    return Action::kStop;
  }
  if (run.task.is_job() && must_defer_job(run.task, error)) return defer_job(run, now + kMinJobDeferral, now);
  run.task.replace_with_failure(error);
  return Action::kExecute;
}

void TaskScheduler::abandon_task(Run& run) {
  end_run(run);
  run.task.long_task.reset();
  queue_.requeue(run.lane);
}

bool TaskScheduler::try_park_lock_waiter(Run& run, TimePoint now) {
  if (run.task.is_job() && lock_waiters_.size() >= kMaxLockWaiterCount) {
    defer_job(run, now + kMinJobDeferral, now);
    return false;
  }
  end_run(run);
  run.task.long_task.reset();
  queue_.park(run.lane);
  lock_waiters_.emplace(run.task.id, &run.lane);
  if (!run.task.is_job()) ++lock_waiter_version_;
  return true;
}

void TaskScheduler::resume_lock_waiter(CommandId id, TimePoint now) {
  const auto waiter = lock_waiters_.extract(id);
  if (!waiter) return;
  Task& task = waiter.mapped()->get_current_task();
  if (!task.is_job()) ++lock_waiter_version_;
  task.received_at = now;  // The wait is no sign of overload.
  queue_.unpark(*waiter.mapped());
}

// A wait for a lock is never refused. So those past a share of the queue count against their node's limits.
std::vector<LoadWaiters::Connection> TaskScheduler::list_waiting_connections() const {
  std::vector<LoadWaiters::Connection> connections = load_waiters_.list_connections();
  size_t byte_count = 0;
  for (const auto& [id, lane] : lock_waiters_) {
    const Task& task = lane->get_current_task();
    if (task.is_job()) continue;
    byte_count += lane->count_bytes();
    if (byte_count > options_.max_queued_bytes / kQueuedBytesPerLockWaiterByte) break;
    connections.emplace_back(id.origin, task.connection_id);
  }
  return connections;
}

TaskScheduler::Action TaskScheduler::wait_for_backlog(Run& run, TimePoint now) {
  if (!backlog_full_since_) backlog_full_since_ = now;
  if (run.pending_job_delta < kMaxPendingJobCount && now - *backlog_full_since_ < kBacklogProgressTimeout &&
      backlog_waiters_.size() < kMaxBacklogParkedJobCount) {
    end_failed_run(run, now);
    queue_.park(run.lane);
    backlog_waiters_.emplace(run.pending_job_delta, &run.lane);
    return Action::kStop;
  }
  run.task.replace_with_failure(
      {sqlstate::kProgramLimitExceeded,
       fmt::format("the job queues {} jobs, which exceeds the limit of {} pending jobs",
                   run.pending_job_delta + 1, kMaxPendingJobCount)});
  return Action::kExecute;
}

// Resumes those whose successors fit together, or all of them so that they fail.
void TaskScheduler::resume_backlog_waiters(TimePoint now) {
  if (backlog_waiters_.empty()) return;
  const bool has_timed_out = backlog_full_since_ && now - *backlog_full_since_ >= kBacklogProgressTimeout;
  for (int64_t free_count = kMaxPendingJobCount - pending_job_count_;
       !backlog_waiters_.empty() && (has_timed_out || backlog_waiters_.begin()->first <= free_count);) {
    const auto waiter = backlog_waiters_.extract(backlog_waiters_.begin());
    free_count -= waiter.key();
    queue_.unpark(*waiter.mapped(), CommandQueue::Turn::kLast);
  }
  if (!backlog_waiters_.empty() && !backlog_full_since_) backlog_full_since_ = now;
}

// See sql::LoadLocks. A load ends only by a step that changes the schema.
void TaskScheduler::record_schema_change(const Task& task, TimePoint now) {
  ++schema_change_count_;
  if (task.has_step) {
    ++load_change_count_;
    load_waiters_.resume_all(now);
  } else {
    load_waiters_.resume_change_waiters(now);
  }
  if (!std::exchange(has_jobs_waiting_for_change_, false) && !task.has_step) return;
  queue_.set_has_evicted_jobs(false);
  if (options_.on_load_ended) options_.on_load_ended();
}

TaskScheduler::Action TaskScheduler::wait_for_load(Run& run, const Error& conflict, TimePoint now) {
  Task& task = run.task;
  task.waits_for_change = task.is_step || !conflict.constraint.empty();
  // The signal may have come after the attempt's snapshot.
  const bool has_schema_changed =
      std::exchange(run.schema_change_count, schema_change_count_) != schema_change_count_;
  const bool has_load_changed =
      std::exchange(run.load_change_count, load_change_count_) != load_change_count_;
  if (task.waits_for_change ? has_schema_changed : has_load_changed) return Action::kExecute;
  if (task.is_job()) {
    has_jobs_waiting_for_change_ |= task.waits_for_change;
    return evict_job(run, EvictionCause::kLoad, now);
  }

  if (task.lock_timeout_ms != 0)
    task.load_wait_end_time = std::min(task.load_wait_end_time, now + milliseconds(task.lock_timeout_ms));
  if (now >= task.load_wait_end_time) {
    task.replace_with_failure(
        {conflict.sqlstate, "canceling statement due to lock timeout", conflict.message});
  } else if (load_waiters_.is_full() && !task.is_step) {
    // A first step is small, and its session would send it again with a new `lock_timeout_ms`.
    task.replace_with_failure(make_load_queue_error());
  }
  if (task.is_replaced_with_failure || run.lane.is_cancelled()) return Action::kExecute;
  if (task.lock_token) task.lock_token->has_waited_for_load = true;
  end_failed_run(run, now);
  load_waiters_.park(run.lane, std::min(task.load_wait_end_time, task.deadline));
  return Action::kStop;
}

TaskScheduler::Action TaskScheduler::defer_job(Run& run, TimePoint resume_at, TimePoint now) {
  // Only the task knows that the job has failed, or has already been deferred for its conflicts.
  if (deferred_lanes_.size() >= kMaxDeferredJobCount && !run.task.is_replaced_with_failure &&
      !run.task.was_deferred)
    return evict_job(run, EvictionCause::kLocalFailure, now);
  end_failed_run(run, now);
  queue_.park(run.lane);
  deferred_lanes_.emplace(resume_at, &run.lane);
  return Action::kStop;
}

TaskScheduler::Action TaskScheduler::evict_job(Run& run, EvictionCause cause, TimePoint now) {
  end_failed_run(run, now);
  options_.on_job_evicted(run.task, cause);
  if (cause == EvictionCause::kLoad) queue_.set_has_evicted_jobs(true);
  queue_.evict_job(run.lane);
  return Action::kStop;
}

void TaskScheduler::end_failed_run(Run& run, TimePoint now) {
  end_run(run);
  run.task.long_task.reset();
  queue_.charge_time(run.lane, now - run.started_at - run.follower_wait);
}

void TaskScheduler::end_run(Run& run) {
  reservations_.release(run.task);
  long_tasks_.release(run.lane);
}

// On hot pages parallel attempts only invalidate each other, so the master falls back to one worker,
// which never conflicts, and probes for more from there.
void TaskScheduler::adapt_concurrency(bool has_conflicted) {
  recent_conflict_count_ += has_conflicted;
  if (++attempt_count_ % kAttemptsPerAdaptation != 0) return;
  const uint64_t conflict_count = std::exchange(recent_conflict_count_, 0);
  if (conflict_count > kAttemptsPerAdaptation * 2 / 5) {
    concurrency_ = std::max<size_t>(concurrency_ / 2, 1);
    probe_interval_ = std::min(2 * probe_interval_, kMaxProbeInterval);
    last_adaptation_count_ = attempt_count_;
  } else if (conflict_count < kAttemptsPerAdaptation / 4 &&
             attempt_count_ - last_adaptation_count_ >= probe_interval_) {
    // The last probe has not been taken back.
    if (concurrency_ > 1) probe_interval_ = kMinProbeInterval;
    last_adaptation_count_ = attempt_count_;
    concurrency_ = std::min(concurrency_ + 1, options_.max_concurrency);
  }
}

}  // namespace quorate::execution
