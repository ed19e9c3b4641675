// How a master's worker takes tasks, and runs them as a group.
#include "base/cpu/cache_prefetch.h"
#include "execution/master/master.h"

namespace quorate::execution {
namespace {

using enum TaskGroup::State;

// A group gives its other tasks back once one has taken the first of these, or all together the second.
constexpr Duration kMaxGroupedTaskDuration = std::chrono::microseconds(500);
constexpr Duration kMaxGroupDuration = std::chrono::milliseconds(1);

}  // namespace

bool Master::run_task() {
  if (is_full()) return false;
  const TimePoint now = Clock::now();
  rounds_.seal_if_overdue(now);
  TaskGroup group;
  const bool has_other_workers = use_scheduler([&] {
    update_scheduler(now);
    take_tasks(group, now);
    return groups_.size() > 1;
  });
  if (group.members.empty()) return false;
  absl::Cleanup unlist_after_exception = [&] { use_scheduler([&] { std::erase(groups_, &group); }); };

  WorkGroup::EncodedWorks encoded_works;
  for (const TaskGroup::Member& member : group.members) encoded_works.push_back({*member.work});
  WorkGroup works(replica_, encoded_works);
  // Alone, a worker sequences each attempt at once, so that it cannot conflict with the next. Beside others,
  // that would move dozens of cache lines between cores for each task.
  run_members(group, works, /*defers_sequencing=*/has_other_workers && group.members.size() > 1, now);
  while (!sequence_members(group)) run_members(group, works, /*defers_sequencing=*/false, Clock::now());
  std::move(unlist_after_exception).Cancel();
  return true;
}

void Master::take_tasks(TaskGroup& group, TimePoint now) {
  const size_t max_count =
      WorkGroup::get_target_size(workers_.get_mean_task_time(), workers_.get_active_count());
  while (group.members.size() < max_count) {
    const std::optional<Run> run = scheduler_.start_task(now);
    if (!run) break;
    // Other tasks may be waiting for one that has run before, so it keeps its place.
    if (run->task.reservation_ticket != 0 || run->task.long_task) {
      group.return_tasks(scheduler_);
      group.members.clear();
      group.members.emplace_back(*run);
      break;
    }
    group.members.emplace_back(*run);
    prefetch_for_write(run->task.work.get());
  }
  if (group.members.empty()) return;
  for (TaskGroup::Member& member : group.members) member.work = member.run.task.work;
  group.task_started_at.store(now, std::memory_order_relaxed);
  groups_.push_back(&group);
}

void Master::run_members(TaskGroup& group, WorkGroup& works, bool defers_sequencing, TimePoint started_at) {
  const auto is_postponed =
      defers_sequencing ? works.predict_conflicts() : std::bitset<WorkGroup::kMaxSize>();
  for (size_t position = 0; position < group.members.size(); ++position) {
    TaskGroup::Member& member = group.members[position];
    if (is_postponed[position] || member.state.load(std::memory_order_relaxed) != kWaiting) continue;
    const TimePoint now = position == 0 ? started_at : WorkerPool::start_next_task();
    if (now - started_at > kMaxGroupDuration || (position != 0 && is_full())) {
      return use_scheduler([&] {
        for (TaskGroup::Member& other : group.members) {
          if (other.try_change_state(kWaiting, kEnded)) scheduler_.abandon_task(other.run);
        }
      });
    }
    if (!member.try_change_state(kWaiting, kRunning)) continue;
    group.task_started_at.store(now, std::memory_order_relaxed);
    member.run.started_at = now;
    const Work* const work = works.start_work(position);
    const auto run_next_attempt = [&](TimePoint attempt_started_at) {
      return run_attempt(group, member, member.run.task.work == member.work ? work : nullptr,
                         attempt_started_at, defers_sequencing);
    };
    std::optional<Action> action = run_next_attempt(now);
    while (action == Action::kExecute) action = run_next_attempt(Clock::now());
    if (action) member.executed.attempt.reset();
    member.state.store(action ? kEnded : kExecuted, std::memory_order_release);
  }
}

bool Master::sequence_members(TaskGroup& group) {
  // Other workers would wait for these cache misses.
  absl::InlinedVector<const Attempt*, WorkGroup::kMaxSize> attempts;
  for (const TaskGroup::Member& member : group.members) {
    if (member.state.load(std::memory_order_relaxed) == kExecuted)
      attempts.push_back(&*member.executed.attempt);
  }
  if (!attempts.empty()) replica_.prefetch_for_install({attempts.data(), attempts.size()});

  absl::InlinedVector<Verdict, WorkGroup::kMaxSize> verdicts;
  bool has_ended = true;
  use_scheduler([&] {
    for (TaskGroup::Member& member : group.members) {
      has_ended &= member.state.load(std::memory_order_relaxed) != kWaiting;
      if (member.state.load(std::memory_order_relaxed) != kExecuted) continue;
      const Verdict& verdict =
          verdicts.emplace_back(judge_attempt(member.run, member.executed, member.executed.finished_at));
      member.state.store(verdict.action == Action::kExecute ? kWaiting : kEnded, std::memory_order_relaxed);
      has_ended &= verdict.action != Action::kExecute;
    }
    if (has_ended) std::erase(groups_, &group);
  });
  for (const Verdict& verdict : verdicts) record_verdict(verdict);
  return has_ended;
}

void Master::return_other_tasks(TaskGroup& group) {
  if (group.members.size() == 1 || std::exchange(group.has_returned_tasks, true)) return;
  use_scheduler([&] { group.return_tasks(scheduler_); });
  workers_.wake_workers();
}

void Master::return_stalled_tasks(TimePoint now) {
  for (TaskGroup* group : groups_) {
    if (now - group->task_started_at.load(std::memory_order_relaxed) > kMaxGroupedTaskDuration)
      group->return_tasks(scheduler_);
  }
}

}  // namespace quorate::execution
