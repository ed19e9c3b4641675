// Followers install in log order, so work that they first saw in its own entry would delay every later vote
// by its execution time. The master therefore reserves what a long task read, announces it, and sequences it
// only once followers have had the time to execute it.
#include "base/metrics.h"
#include "execution/long_task.h"
#include "execution/master/master.h"

namespace quorate::execution {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMinAnnouncedExecutionTime = milliseconds(3);
// Of the master's execution time, what followers get: without a report, and while one of them keeps
// reporting.
constexpr int kMinFollowerTimePercent = 125;
constexpr int kMaxFollowerTimePercent = 600;
// How long a report holds. Longer work can afford to bridge longer gaps between reports.
constexpr int kReportValidityPercent = 10;
constexpr Duration kMinReportValidity = milliseconds(25);
constexpr Duration kFollowerPollInterval = milliseconds(1);

// A job that needs a reservation stops the writers of its pages. It first waits this multiple of its
// execution time, so that a chain of such jobs stops them for a small share of the time.
constexpr int kJobDeferralFactor = 20;
constexpr Duration kMinJobDeferral = milliseconds(1000);  // Unique jobs are this far apart anyway.
constexpr Duration kMaxJobDeferral = milliseconds(10'000);

}  // namespace

void Master::start_long_task(Task& task) {
  if (!task.long_task) task.long_task = std::make_shared<LongTask>(replica_.get_conflicts());
}

// An announcement doubles a task's latency, which only pays if there are short tasks to protect.
bool Master::should_announce(const Task& task, const Attempt& attempt, Duration execution_time) const {
  return task.long_task->inputs || (execution_time >= kMinAnnouncedExecutionTime &&
                                    sequencer_.get_last_short_index() > attempt.snapshot_index);
}

std::optional<Master::Progress> Master::prepare_followers(Run& run, const Attempt& attempt,
                                                          const std::string& inputs,
                                                          Duration execution_time) {
  Task& task = run.task;
  const Duration deferral = std::min(execution_time * kJobDeferralFactor, kMaxJobDeferral);
  if (task.is_job() && !task.was_deferred && deferral > kMinJobDeferral && !sequencer_.is_valid(attempt)) {
    task.was_deferred = true;
    run.deferral = deferral;
    return Progress::kDeferred;
  }

  LongTask& long_task = *task.long_task;
  const bool is_announced = std::exchange(long_task.inputs, inputs) == inputs;
  long_task.execution_time = execution_time;
  const Sequencer::ValidationResult validation = sequencer_.validate_and_reserve(task, attempt);
  if (validation == Sequencer::ValidationResult::kReserved) return block_task(run, attempt);
  if (validation == Sequencer::ValidationResult::kConflict) {
    reserve_after_conflict(run, attempt, execution_time);
    announce_task(task);  // Followers execute it beside the next attempt.
    return Progress::kConflict;
  }
  if (!is_announced) announce_task(task);
  wait_for_followers(run);
  return std::nullopt;
}

void Master::announce_task(const Task& task) {
  static auto& announcement_count =
      metrics::get_counter("quorate_announcements_total", "Announcements of long commands and jobs");
  announcement_count.Increment();
  sequencer_.announce(task, task.long_task->inputs.value_or(""));
  task.long_task->announced_at = Clock::now();
}

// A deadline or a cancellation only ends the wait, since the attempt is finished.
void Master::wait_for_followers(Run& run) {
  const LongTask& long_task = *run.task.long_task;
  const TimePoint started_at = Clock::now();
  const auto scale_execution_time = [&](int percent) { return long_task.execution_time * percent / 100; };
  const TimePoint earliest_end = long_task.announced_at + scale_execution_time(kMinFollowerTimePercent);
  const TimePoint latest_end =
      std::min(run.task.deadline, long_task.announced_at + scale_execution_time(kMaxFollowerTimePercent));
  const Duration report_validity = std::max(kMinReportValidity, scale_execution_time(kReportValidityPercent));
  WorkerPool::report_progress();
  WorkerPool::release_cpu();
  while (!run.lane.is_cancelled() && !workers_.is_paused()) {
    const TimePoint reported_end = follower_reports_.get_report_time(run.task.id) + report_validity;
    const Duration remaining = std::min(std::max(earliest_end, reported_end), latest_end) - Clock::now();
    if (remaining <= Duration{}) break;
    std::this_thread::sleep_for(std::min(remaining, kFollowerPollInterval));
  }
  run.follower_wait += Clock::now() - started_at;
}

}  // namespace quorate::execution
