#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <array>
#include <atomic>
#include <list>
#include <numeric>

#include "execution/scheduler/job_throttle.h"
#include "execution/scheduler/lane_rotation.h"
#include "execution/scheduler/task.h"

namespace quorate::execution {

// The master's waiting commands and jobs. A connection's tasks form a lane and run one at a time, in
// order. The priorities and the jobs are classes of lanes, which share the execution time by weight. Within a
// class, origins take turns, and so do an origin's lanes. Lanes that add to an excessive job backlog also
// wait for JobThrottle. Each operation on a lane takes constant time. Not thread-safe, except that the worker
// of a lane may read its current task and is_cancelled.
class CommandQueue {
 public:
  class Lane;

  static constexpr size_t kClassCount = kPriorityCount + 1;
  // The classes before it are the priorities.
  static constexpr size_t kJobClassIndex = kPriorityCount;
  // The most tasks that run at once, by class: the priorities, then jobs. So each class has threads of its
  // own, however long the tasks of the others are.
  static constexpr std::array<size_t, kClassCount> kMaxRunningCounts = {16, 32, 8, 16};
  static constexpr size_t kMaxRunningCount = std::reduce(kMaxRunningCounts.begin(), kMaxRunningCounts.end());

  // What a finished task used.
  struct Usage {
    Duration execution_time{};
    int64_t pending_job_delta = 0;
  };

  enum class Turn { kLast, kFirst };

  static size_t get_task_bytes(const Task& task);

  // Whether a queue that is full past `max_bytes` may take the command. So that a few connections cannot get
  // all others refused, each priority has two reserves past that: for any command, and for a connection's
  // first.
  bool has_room(const Task& command, size_t max_bytes) const;
  void push(Task task);
  // Returns a lane whose current task the caller must run, or null. The caller then passes the lane to
  // finish, requeue, throttle, park or evict_job.
  Lane* pop();
  void finish(Lane& lane, Usage usage);
  void requeue(Lane& lane);
  // Whether the lane's command has turned out to queue jobs, and so should have waited for JobThrottle.
  bool must_throttle(const Lane& lane, int64_t pending_job_delta) const;
  // Requeues such a command.
  void throttle(Lane& lane, int64_t pending_job_delta);
  // Sets the lane aside until unpark.
  void park(Lane& lane);
  // Only a lane that is sure to make progress may go first, or such lanes could take all turns.
  void unpark(Lane& lane, Turn turn = Turn::kFirst);
  // Counts an attempt that has not finished its task against the lane's class.
  void charge_time(const Lane& lane, Duration execution_time);
  // Drops a job that cannot run now. It stays pending in the record store.
  void evict_job(Lane& lane);
  // Whether evicted jobs wait for something. They then count like parked ones.
  void set_has_evicted_jobs(bool has_evicted_jobs);

  // Reports the entries that are installed but not applied, and the pending jobs. Call about every
  // millisecond: see JobThrottle.
  void set_backlog(uint64_t unapplied_entry_count, int64_t pending_job_count);

  // Marks the tasks that the connection has pushed so far as cancelled.
  void cancel(OriginId origin, uint64_t connection_id);
  // Exempts the tasks that are cancelled or past their deadline from JobThrottle, so that they can fail. If
  // there may be one, it visits all lanes that are subject to JobThrottle.
  void resume_interrupted_tasks(TimePoint now);

  // Lanes that could run now.
  size_t get_ready_count() const { return ready_count_; }
  size_t get_task_count() const { return task_count_; }
  // Of the commands. JobScheduler bounds the jobs.
  size_t get_queued_bytes() const { return queued_bytes_; }
  size_t get_parked_job_count() const { return classes_[kJobClassIndex].parked_count; }
  bool can_start_long_job() const { return job_throttle_.can_start_long_job(); }

  class Lane {
   public:
    Task& get_current_task() const { return *current_task_; }
    size_t get_class_index() const { return class_index_; }
    size_t count_bytes() const;
    bool is_cancelled() const { return current_task_->id.number <= cancelled_through_; }
    bool is_interrupted(TimePoint now) const { return is_cancelled() || now >= current_task_->deadline; }

   private:
    friend CommandQueue;

    std::list<Task> tasks_;
    Task* current_task_ = nullptr;  // The front of `tasks_`.
    size_t current_task_bytes_ = 0;
    size_t class_index_ = 0;
    ProducerKind producer_kind_ = ProducerKind::kNone;
    bool is_unparked_ = false;
    std::atomic<uint64_t> cancelled_through_ = 0;
  };

 private:
  struct Class {
    std::array<LaneRotation<Lane>, kProducerKindCount> ready_lanes;  // These take turns.
    size_t kind_index = 0;                                           // Of the kind served last.
    size_t ready_count = 0;
    size_t runnable_count = 0;  // Of the ready lanes, those that nothing holds back.
    size_t unparked_count = 0;  // Of the ready lanes.
    size_t running_count = 0;
    size_t parked_count = 0;
    size_t queued_bytes = 0;
    size_t current_task_bytes = 0;  // Of its lanes.
    Duration virtual_time{};        // Execution time divided by weight.
  };

  static void prefetch_tasks(const Lane& popped_lane, const LaneRotation<Lane>& rotation);
  void start_current_task(Lane& lane);
  void remove_current_task(Lane& lane);
  void make_ready(Lane& lane, Turn turn = Turn::kLast);
  bool can_run_command(size_t class_index, ProducerKind kind) const;
  size_t count_runnable_lanes(size_t class_index, size_t kind_index) const;
  void update_ready_count();

  absl::node_hash_map<std::pair<OriginId, uint64_t>, Lane> lanes_;
  std::array<Class, kClassCount> classes_;
  Duration virtual_time_{};  // Of the class served last.
  JobThrottle job_throttle_;
  bool has_evicted_jobs_ = false;

  // Connections whose last command added to an excessive job backlog. Their next one probably does too, so it
  // waits before it runs, and need not run twice.
  absl::flat_hash_map<std::pair<OriginId, uint64_t>, ProducerKind> job_producers_;

  // No ready lane that is subject to JobThrottle is interrupted before this time.
  TimePoint first_interruption_at_ = TimePoint::max();

  size_t ready_count_ = 0;
  size_t task_count_ = 0;
  size_t queued_bytes_ = 0;
};

}  // namespace quorate::execution
