#pragma once

#include <set>

#include "execution/crash_history.h"
#include "execution/master/follower_reports.h"
#include "execution/master/job_scheduler.h"
#include "execution/master/parked_tasks.h"
#include "execution/master/sequencer.h"
#include "execution/worker_pool.h"

namespace quorate::execution {

// Executes commands and jobs in parallel for one term of mastership. Every submitted task gets exactly one
// log entry, unless the mastership ends first. It starts paused. Thread-safe.
class Master {
 public:
  struct Options {
    Term term;
    OriginId origin;
    // Commands that followers could not reproduce in an earlier term. They fail without running.
    std::set<CommandId> irreproducible_commands;
    std::optional<std::chrono::seconds> request_id_retention;
    // See Sequencer.
    std::function<void(ExecutedBatch)> on_sealed;
  };

  Master(Replica& replica, const CrashHistory& crashes, Options options);
  ~Master();

  // Call poll after a group of submissions, and about every millisecond.
  void submit(Task task);
  void poll();
  void cancel(OriginId origin, uint64_t connection_id) { queue_.cancel(origin, connection_id); }
  // A follower is still executing these announced tasks.
  void record_preparations(std::span<const CommandId> ids) {
    follower_reports_.record_reports(ids, Clock::now());
  }
  void add_pending_jobs(const std::vector<sql::PendingJobHeader>& jobs) { jobs_.add_pending_jobs(jobs); }

  // When pause returns, every installed entry has gone to `on_sealed`, and nothing more is installed
  // until resume. Running tasks start again then.
  void pause();
  void resume() { workers_.resume(); }

  Duration get_longest_disk_wait() const { return workers_.get_longest_wait(); }

 private:
  enum class Progress { kSequenced, kConflict, kReserved, kDeferred, kThrottled, kAbandoned };
  // The state of a task between its pop and its return to the queue.
  struct Run {
    CommandQueue::Lane& lane;
    Task& task;
    CommandQueue::Usage usage;
    int conflict_count = 0;
    Duration follower_wait{};
    ResourceSet blocked_write_set;  // Set with kReserved.
    Duration deferral{};            // Set with kDeferred.
  };

  size_t get_ready_count() const;
  bool run_task();
  Progress execute_until_sequenced(Run& run);
  Progress run_attempt(Run& run);
  Attempt execute_work(const Task& task, const Work& work, RecordingEnvironment& environment);
  void fail_crashed_task(const Task& task, const Error& error);
  Progress sequence_attempt(Run& run, Attempt& attempt, std::string_view inputs, TimePoint started_at);
  static Progress block_task(Run& run, const Attempt& attempt);
  void reserve_after_conflict(Run& run, const Attempt& attempt, Duration execution_time);

  // In master_long_tasks.cc.
  void start_long_task(Task& task);
  bool should_announce(const Task& task, const Attempt& attempt, Duration execution_time) const;
  // Returns nothing once the attempt may be sequenced.
  std::optional<Progress> prepare_followers(Run& run, const Attempt& attempt, const std::string& inputs,
                                            Duration execution_time);
  void announce_task(const Task& task);
  void wait_for_followers(Run& run);

  static void check_limits(const CommandQueue::Lane& lane, TimePoint started_at);
  void adapt_concurrency(bool has_conflicted);
  void start_jobs(std::span<const int64_t> job_ids);

  Replica& replica_;
  const CrashHistory& crashes_;
  const std::set<CommandId> irreproducible_commands_;
  const std::optional<std::chrono::seconds> request_id_retention_;
  const size_t max_concurrency_ = get_default_concurrency();
  std::atomic<size_t> concurrency_ = max_concurrency_;
  std::atomic<uint64_t> attempt_count_ = 0;
  std::atomic<uint64_t> conflict_count_ = 0;

  FollowerReports follower_reports_;
  CommandQueue queue_;
  Sequencer sequencer_;
  ParkedTasks parked_tasks_{queue_, sequencer_};
  WorkerPool workers_;
  JobScheduler jobs_;
};

}  // namespace quorate::execution
