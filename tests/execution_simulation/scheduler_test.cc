// Runs the master's TaskScheduler with simulated workers, clients and changes of master, from a seed. The
// database is a set of counters, and a request ID is one more counter, which a command reads and then sets.
#include "tests/simulation/scheduler.h"

#include <gtest/gtest.h>

#include <deque>
#include <map>

#include "base/sqlstate.h"
#include "execution/scheduler/task_scheduler.h"

namespace quorate::simulation {
namespace {

using execution::Resource;
using execution::TaskScheduler;
using Action = TaskScheduler::Action;

constexpr size_t kMaxConcurrency = 4;
constexpr Duration kLongAttemptTime = 1ms;
constexpr Resource kFirstCounter = 2;

struct Workload {
  size_t connection_count = 60;
  size_t pipeline_depth = 3;
  size_t counter_count = 200;
  double long_share = 0.02;
  Duration min_long_time = 2ms;
  Duration max_long_time = 10ms;
  double duplicate_share = 0.2;
  bool has_faults = false;  // Changes of master, pauses, cancellations, deadlines and local failures.
  size_t max_queued_bytes = SIZE_MAX;
};

struct Request {
  uint64_t id = 0;
  std::vector<Resource> counters;  // It reads all, and increments the last.
  Duration execution_time{};
};

struct LogEntry {
  uint64_t number = 0;
  uint64_t request_id = 0;
  std::optional<Error> error;
  std::vector<Resource> write_set;
};

class ExecutionSimulation {
 public:
  ExecutionSimulation(uint64_t seed, Workload workload) : clock_(seed), workload_(workload) {
    open_master();
    for (uint64_t connection_id = 0; connection_id < workload.connection_count; ++connection_id) {
      for (size_t depth = 0; depth < workload.pipeline_depth; ++depth) send_command(connection_id);
    }
    tick();
  }

  // Runs the load for `duration`, and then until every command has its committed entry.
  void run(Duration duration) {
    clock_.run_for(duration);
    loaded_counts = acknowledged_counts_;
    is_loaded_ = false;
    for (int step = 0; step < 600 && !outstanding_.empty(); ++step) clock_.run_for(100ms);
    EXPECT_EQ(outstanding_.size(), 0) << "commands were dropped, or wait forever";
    EXPECT_EQ(scheduler_->get_queue().get_task_count(), 0);
    for (const uint64_t request_id : succeeded_request_ids_)
      EXPECT_EQ(values_[make_request_resource(request_id)], 1) << "request " << request_id;
  }

  std::array<int, kPriorityCount> loaded_counts{};  // Of the commands acknowledged under load, by priority.
  std::map<std::string, int> event_counts;
  int max_attempt_count = 0;  // Between a task's start and its next stop.

 private:
  struct Command {
    uint64_t connection_id = 0;
    Request request;
  };
  struct Worker {
    TaskScheduler::Run run;
    int attempt_count = 0;
    bool is_long = false;
    // Of the current attempt.
    Index snapshot_index;
    std::map<Resource, int> read_values;
    std::vector<Resource> read_set;
    LogEntry entry;
  };
  struct Preparation {
    Index first_index;
    Index snapshot_index;
    bool is_finished = false;
  };
  using WorkerHandle = std::list<Worker>::iterator;

  static Resource make_request_resource(uint64_t id) { return execution::kRecordResourceBit | id; }
  static Priority get_priority(uint64_t connection_id) {
    return static_cast<Priority>(connection_id % kPriorityCount);
  }
  Index get_installed_index() const { return {log_.size()}; }

  // Runs `event` unless the master changes first.
  void schedule_in_term(Duration delay, Callback<> event) {
    clock_.schedule_after(delay, [this, term = term_, event = std::move(event)]() mutable {
      if (term != term_) return;
      event();
      start_workers();
    });
  }

  void send_command(uint64_t connection_id) {
    if (!is_loaded_) return;
    if (last_request_.id == 0 || !clock_.draw_chance(workload_.duplicate_share)) {
      const bool is_long = clock_.draw_chance(workload_.long_share);
      last_request_ = {last_request_.id + 1, std::vector<Resource>(is_long ? 30 : 2),
                       is_long ? clock_.draw_duration(workload_.min_long_time, workload_.max_long_time)
                               : clock_.draw_duration(50us, 200us)};
      for (Resource& counter : last_request_.counters)
        counter = kFirstCounter + clock_.draw_index(workload_.counter_count);
    }
    outstanding_[++last_number_] = {connection_id, last_request_};
    submit_command(last_number_);
  }

  void submit_command(uint64_t number) {
    const uint64_t connection_id = outstanding_.at(number).connection_id;
    const bool has_deadline = workload_.has_faults && clock_.draw_chance(0.1);
    scheduler_->submit({.id = {{connection_id % 5 + 1}, number},
                        .connection_id = connection_id,
                        .priority = get_priority(connection_id),
                        .deadline = has_deadline ? clock_.get_time() + 20ms : TimePoint::max(),
                        .work = make_shared_bytes(encode(execution::Work()))});
  }

  // A new master keeps some of the uncommitted entries, and the origins send again what it lacks.
  void open_master() {
    ++term_;
    workers_.clear();
    scheduler_.reset();
    for (size_t count = clock_.draw_index(log_.size() - committed_count_ + 1); count > 0; --count) {
      for (const Resource resource : log_.back().write_set) --values_[resource];
      log_.pop_back();
    }
    conflicts_.discard_after(get_installed_index());
    scheduler_.emplace(conflicts_, TaskScheduler::Options{workload_.max_queued_bytes, kMaxConcurrency});
    follower_preparations_.clear();
    preparation_status_ = {.has_followers = true, .unreported_readiness = execution::Readiness::kNoQuorum};
    scheduler_->set_preparation_status(preparation_status_);
    commit_entries(log_.size());
    for (const auto& [number, command] : outstanding_) submit_command(number);
  }

  void tick() {
    scheduler_->tick(clock_.get_time(), log_.size() - committed_count_, 0);
    if (workload_.has_faults && is_loaded_) inject_fault();
    schedule_in_term(10ms, [this, count = log_.size()] { commit_entries(count); });
    start_workers();
    clock_.schedule_after(1ms, [this] { tick(); });
  }

  void inject_fault() {
    if (clock_.draw_chance(0.005)) {
      ++event_counts["change of master"];
      open_master();
    } else if (clock_.draw_chance(0.01)) {
      ++event_counts["restart of the follower"];
      follower_preparations_.clear();
      preparation_status_.readiness_by_announcement.clear();
      ++preparation_status_.connection_count;
      scheduler_->set_preparation_status(preparation_status_);
    } else if (clock_.draw_chance(0.05)) {
      const uint64_t connection_id = clock_.draw_index(workload_.connection_count);
      scheduler_->cancel({connection_id % 5 + 1}, connection_id);
    }
  }

  void commit_entries(size_t count) {
    std::vector<uint64_t> connection_ids;
    for (; committed_count_ < count; ++committed_count_) {
      const LogEntry& entry = log_[committed_count_];
      if (entry.number == 0) continue;
      const auto command = outstanding_.extract(entry.number);
      ASSERT_TRUE(command) << "command " << entry.number << " has a second entry";
      const uint64_t connection_id = command.mapped().connection_id;
      EXPECT_LT(std::exchange(last_numbers_[connection_id], entry.number), entry.number);
      ++event_counts[entry.error ? entry.error->sqlstate : "success"];
      if (!entry.error) succeeded_request_ids_.push_back(entry.request_id);
      ++acknowledged_counts_[static_cast<size_t>(get_priority(connection_id))];
      connection_ids.push_back(connection_id);
    }
    for (const uint64_t connection_id : connection_ids)
      clock_.schedule_after(clock_.draw_duration(0ms, 1ms), [=, this] { send_command(connection_id); });
  }

  // As in WorkerPool, a worker in a long attempt does not count.
  void start_workers() {
    while (static_cast<size_t>(std::ranges::count(workers_, false, &Worker::is_long)) <
           scheduler_->get_concurrency()) {
      const std::optional<TaskScheduler::Run> run = scheduler_->start_task(clock_.get_time());
      if (!run) return;
      start_attempt(workers_.insert(workers_.end(), {*run}));
    }
  }

  // The follower, which every quorum needs, takes up to ten times as long as the master.
  void announce_if_needed(Worker& worker) {
    if (!worker.run.must_announce) return;
    ++event_counts["announcement"];
    log_.emplace_back();
    scheduler_->record_announcement(worker.run, get_installed_index(), clock_.get_time());
    const execution::LongTask& long_task = *worker.run.task.long_task;
    const Index index = long_task.announcement_index;
    const uint64_t number = worker.run.task.id.number;
    if (follower_preparations_[number].first_index == index) return;
    preparation_status_.readiness_by_announcement.erase(follower_preparations_[number].first_index);
    follower_preparations_[number] = {index, get_installed_index()};
    schedule_in_term(
        clock_.draw_duration(long_task.execution_time / 2, long_task.execution_time * 10),
        [=, this, snapshot_index = get_installed_index()] {
          const auto found = follower_preparations_.find(number);
          if (found == follower_preparations_.end() || found->second.snapshot_index != snapshot_index) return;
          found->second.is_finished = true;
          preparation_status_.readiness_by_announcement[index] = execution::Readiness::kAllReachableNodes;
          scheduler_->set_preparation_status(preparation_status_);
        });
  }

  void wait_for_followers(WorkerHandle worker, Duration execution_time) {
    announce_if_needed(*worker);
    if (!scheduler_->poll_followers(worker->run, clock_.get_time()))
      return schedule_in_term(1ms, [=, this] { wait_for_followers(worker, execution_time); });
    if (worker->run.lane.is_interrupted(clock_.get_time()))
      return fail_attempt(worker, sqlstate::kQueryCanceled);
    finish_attempt(worker, execution_time);
  }

  // Otherwise the follower would execute the entry in log order, and every later commit would wait.
  void expect_valid_preparation(const Worker& worker) {
    const execution::Task& task = worker.run.task;
    if (!task.long_task || !task.long_task->inputs) return;
    const Preparation preparation = follower_preparations_[task.id.number];
    EXPECT_TRUE(preparation.is_finished) << "command " << task.id.number << " has no prepared quorum";
    EXPECT_FALSE(conflicts_.has_write_after(worker.read_set, preparation.snapshot_index))
        << "command " << task.id.number << " has a stale preparation";
    follower_preparations_.erase(task.id.number);
    preparation_status_.readiness_by_announcement.erase(preparation.first_index);
  }

  void start_attempt(WorkerHandle worker) {
    announce_if_needed(*worker);
    max_attempt_count = std::max(max_attempt_count, ++worker->attempt_count);
    const execution::Task& task = worker->run.task;
    const Request& request = outstanding_.at(task.id.number).request;
    worker->snapshot_index = get_installed_index();
    worker->entry = {task.id.number, request.id};
    worker->read_set = {execution::kSchemaResource};
    worker->read_values.clear();
    Duration execution_time = 10us;
    if (const auto work = decode<execution::Work>(*task.work); is_failure(work)) {
      worker->entry.error = std::get<execution::Reject>(work).error;
    } else if (worker->run.lane.is_cancelled() || clock_.get_time() > task.deadline) {
      return fail_attempt(worker, sqlstate::kQueryCanceled);
    } else if (const Resource record = make_request_resource(request.id); read_value(*worker, record) == 0) {
      for (const Resource counter : request.counters) read_value(*worker, counter);
      worker->entry.write_set = {request.counters.back(), record};
      execution_time = request.execution_time;
    }
    if (execution_time < kLongAttemptTime)
      return schedule_in_term(execution_time, [=, this] { finish_attempt(worker, execution_time); });
    schedule_in_term(kLongAttemptTime, [=, this] { continue_long_attempt(worker, execution_time); });
  }

  int read_value(Worker& worker, Resource resource) {
    worker.read_set.push_back(resource);
    return worker.read_values[resource] = values_[resource];
  }

  void continue_long_attempt(WorkerHandle worker, Duration execution_time) {
    if (!scheduler_->try_continue_long_attempt(worker->run)) {
      ++event_counts["postponement"];
      scheduler_->postpone_task(worker->run);
      workers_.erase(worker);
    } else if (workload_.has_faults && clock_.draw_chance(0.05)) {
      scheduler_->abandon_task(worker->run);
      workers_.erase(worker);
    } else if (workload_.has_faults && clock_.draw_chance(0.05)) {
      fail_attempt(worker, sqlstate::kProgramLimitExceeded);
    } else {
      worker->is_long = true;
      schedule_in_term(execution_time - kLongAttemptTime,
                       [=, this] { finish_attempt(worker, execution_time); });
    }
  }

  void fail_attempt(WorkerHandle worker, const char* code) {
    perform_action(worker, scheduler_->fail_attempt(worker->run, {code, "failed"}, clock_.get_time()), {});
  }

  void finish_attempt(WorkerHandle worker, Duration execution_time) {
    const execution::ReusableInputs reusable_inputs;
    const TaskScheduler::AttemptOutcome outcome{
        .snapshot_index = worker->snapshot_index,
        .read_set = worker->read_set,
        .write_set = worker->entry.write_set,
        .is_valid = !conflicts_.has_write_after(worker->read_set, worker->snapshot_index),
        .execution_time = execution_time,
        .reusable_inputs = &reusable_inputs};
    perform_action(worker, scheduler_->finish_attempt(worker->run, outcome, clock_.get_time()),
                   execution_time);
  }

  void perform_action(WorkerHandle worker, Action action, Duration execution_time) {
    if (action == Action::kExecute) return start_attempt(worker);
    if (action == Action::kWaitForFollowers) return wait_for_followers(worker, execution_time);
    if (action == Action::kInstall) {
      install_attempt(*worker);
    } else {
      ++event_counts["stop"];
    }
    workers_.erase(worker);
  }

  void install_attempt(Worker& worker) {
    expect_valid_preparation(worker);
    for (const auto& [resource, value] : worker.read_values)
      EXPECT_EQ(values_[resource], value) << "command " << worker.entry.number << " is not serializable";
    for (const Resource resource : worker.entry.write_set) ++values_[resource];
    log_.push_back(worker.entry);
    conflicts_.record_writes(worker.entry.write_set, {}, get_installed_index());
    scheduler_->finish_task(worker.run, get_installed_index(), clock_.get_time());
  }

  Scheduler clock_;
  const Workload workload_;
  bool is_loaded_ = true;

  Request last_request_;
  uint64_t last_number_ = 0;
  std::map<uint64_t, Command> outstanding_;               // By number.
  absl::flat_hash_map<uint64_t, uint64_t> last_numbers_;  // Of the committed commands, by connection.
  std::vector<uint64_t> succeeded_request_ids_;
  std::array<int, kPriorityCount> acknowledged_counts_{};

  absl::flat_hash_map<Resource, int> values_;
  std::vector<LogEntry> log_;  // An announcement has number 0.
  size_t committed_count_ = 0;

  std::map<uint64_t, Preparation> follower_preparations_;  // By command number.
  execution::PreparationStatus preparation_status_;

  uint64_t term_ = 0;
  execution::ConflictTable conflicts_{16 * kMiB};
  std::optional<TaskScheduler> scheduler_;
  std::list<Worker> workers_;
};

class ExecutionSimulationTest : public testing::TestWithParam<int> {};

TEST_P(ExecutionSimulationTest, EveryCommandGetsOneEntryAndTakesEffectAtMostOnceUnderFaults) {
  ExecutionSimulation simulation(GetParam(), {.has_faults = true});
  simulation.run(3s);
  for (const char* event : {"success", "change of master", "restart of the follower", "announcement", "stop",
                            sqlstate::kQueryCanceled})
    EXPECT_GT(simulation.event_counts[event], 0) << event;
}

TEST_P(ExecutionSimulationTest, EveryPriorityKeepsAShareUnderOverload) {
  ExecutionSimulation simulation(GetParam(),
                                 {.connection_count = 600, .counter_count = 20, .long_share = 0.002});
  simulation.run(2s);
  const int total_count = std::reduce(simulation.loaded_counts.begin(), simulation.loaded_counts.end());
  EXPECT_GT(simulation.loaded_counts[static_cast<size_t>(Priority::kLow)], total_count / 50);
}

TEST_P(ExecutionSimulationTest, SlowerTasksOnHotCountersFinishAfterABoundedNumberOfAttempts) {
  ExecutionSimulation simulation(GetParam(), {.connection_count = 200,
                                              .counter_count = 20,
                                              .long_share = 0.002,
                                              .min_long_time = 1500us,
                                              .max_long_time = 1900us});
  simulation.run(1s);
  EXPECT_LE(simulation.max_attempt_count, 20);
}

TEST_P(ExecutionSimulationTest, FullQueueGivesBusyErrorsAndDropsNothing) {
  ExecutionSimulation simulation(GetParam(), {.pipeline_depth = 30, .max_queued_bytes = 50 * kKiB});
  simulation.run(500ms);
  EXPECT_GT(simulation.event_counts[sqlstate::kBusy], 0);
  EXPECT_GT(simulation.event_counts["success"], 0);
}

TEST_P(ExecutionSimulationTest, MoreLongTasksThanThreadsAllFinish) {
  ExecutionSimulation simulation(GetParam(), {.connection_count = 150,
                                              .counter_count = 100'000,
                                              .long_share = 0.5,
                                              .max_long_time = 100ms,
                                              .has_faults = true});
  simulation.run(2s);
  EXPECT_GT(simulation.event_counts["postponement"], 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ExecutionSimulationTest, testing::Range(1, 21));

}  // namespace
}  // namespace quorate::simulation
