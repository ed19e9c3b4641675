#pragma once

#include <boost/container/static_vector.hpp>

#include "dialect/updated_rows.h"
#include "execution/scheduler/task_scheduler.h"
#include "execution/work_group.h"

namespace quorate::execution {

// An attempt that has been executed, and awaits the scheduler's verdict.
struct ExecutedAttempt {
  TaskScheduler::AttemptOutcome get_outcome() const {
    return {.snapshot_index = attempt->snapshot_index,
            .read_set = attempt->read_set,
            .write_set = attempt->write_set,
            .pending_job_delta = attempt->records.pending_job_delta,
            .execution_time = finished_at - started_at,
            .has_used_long_cpu_time = has_used_long_cpu_time,
            .inputs = inputs,
            .reusable_inputs = &reusable_inputs,
            .changes_schema = attempt->pages.changes_schema};
  }

  std::optional<Attempt> attempt;
  std::string inputs;
  ReusableInputs reusable_inputs;
  std::optional<sql::UpdatedRows> updated_rows;  // While LockedRows::is_tracking.
  std::vector<UnclaimedValues> unclaimed_values;
  TimePoint started_at;
  TimePoint finished_at;
  bool has_used_long_cpu_time = false;
  std::optional<size_t> statement_alias;  // See sql/statement_statistics.h.
};

// The tasks that one of the master's workers has taken from the scheduler together. While the worker is held
// up by one, any thread may give the others back. See journal/execution-groups.md.
struct TaskGroup {
  enum class State : uint8_t {
    kWaiting,
    kRunning,   // Only the worker leaves this state.
    kExecuted,  // It is sequenced with the others of the group.
    kEnded,     // The worker must not touch its task.
  };

  struct Member {
    explicit Member(const TaskScheduler::Run& started_run) : run(started_run) {}

    bool try_change_state(State expected, State desired) {
      return state.compare_exchange_strong(expected, desired);
    }

    TaskScheduler::Run run;
    SharedBytes work;  // Of the task when it was taken.
    std::atomic<State> state = State::kWaiting;
    ExecutedAttempt executed;
  };

  // Requires the scheduler's lock. Executed attempts are wasted.
  void return_tasks(TaskScheduler& scheduler) {
    for (Member& member : members) {
      if (member.try_change_state(State::kWaiting, State::kEnded) ||
          member.try_change_state(State::kExecuted, State::kEnded))
        scheduler.abandon_task(member.run);
    }
  }

  boost::container::static_vector<Member, WorkGroup::kMaxSize> members;
  std::atomic<TimePoint> task_started_at;
  bool has_returned_tasks = false;  // Only the worker uses it.
};

}  // namespace quorate::execution
