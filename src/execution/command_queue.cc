#include "execution/command_queue.h"

#include <algorithm>
#include <mutex>
#include <numeric>

#include "base/metrics.h"

namespace quorate::execution {
namespace {

// By ClassIndex.
constexpr std::array<int, 6> kWeights = {8, 4, 1, 2, 1, 1};
// Each class has threads of its own, however long the tasks of the others are.
constexpr std::array<size_t, 6> kMaxRunningCounts = {16, 32, 8, 16, 6, 2};
static_assert(std::reduce(kMaxRunningCounts.begin(), kMaxRunningCounts.end()) ==
              CommandQueue::kMaxRunningCount);
// One long command must not stop its whole class while the others catch up with it.
constexpr Duration kMaxPriorityDebt = std::chrono::milliseconds(2);
constexpr Duration kMaxCredit = std::chrono::milliseconds(2);
// Closed connections are never reported, so the set of job producers is emptied at this size.
constexpr size_t kMaxJobProducerCount = 100'000;

size_t get_task_bytes(const Task& task) {
  return sizeof task + task.work.size();
}

std::pair<OriginId, uint64_t> get_lane_key(const Task& task) {
  return {task.id.origin, task.connection_id};
}

}  // namespace

void CommandQueue::push(Task task) {
  queued_bytes_ += get_task_bytes(task);
  ++task_count_;
  std::list<Task> node;
  node.push_back(std::move(task));
  const std::lock_guard lock(mutex_);
  Lane& lane = lanes_[get_lane_key(node.front())];
  lane.tasks_.splice(lane.tasks_.end(), node);
  if (lane.tasks_.size() == 1) start_current_task(lane);
  update_ready_count();
}

CommandQueue::Lane* CommandQueue::pop() {
  const std::lock_guard lock(mutex_);
  Class* next = nullptr;
  for (size_t index = 0; index < kClassCount; ++index) {
    if (can_run(index) && (next == nullptr || classes_[index].virtual_time < next->virtual_time)) {
      next = &classes_[index];
    }
  }
  if (next == nullptr) return nullptr;
  // A class that JobBalance has held back earns no credit, as an idle one does not.
  next->virtual_time = std::max(next->virtual_time, virtual_time_ - kMaxCredit);
  virtual_time_ = std::max(virtual_time_, next->virtual_time);

  do {
    next->next_origin = (next->next_origin + 1) % next->origins.size();
  } while (next->origins[next->next_origin].lanes.empty());
  std::deque<Lane*>& lanes = next->origins[next->next_origin].lanes;
  Lane* lane = lanes.front();
  lanes.pop_front();
  if (std::exchange(lane->is_unparked_, false)) --next->unparked_count;
  --next->ready_count;
  ++next->running_count;
  update_ready_count();
  return lane;
}

void CommandQueue::finish(Lane& lane, Usage usage) {
  queued_bytes_ -= lane.current_task_bytes_;
  --task_count_;
  std::list<Task> finished;  // Freed after the lock is released.
  const std::lock_guard lock(mutex_);
  finished.splice(finished.end(), lane.tasks_, lane.tasks_.begin());
  const auto key = get_lane_key(finished.front());
  --classes_[lane.class_index_].running_count;

  if (lane.class_index_ == kJob) {
    job_balance_.record_job();
  } else if (const auto kind = job_balance_.record_command(usage.pending_job_delta)) {
    if (job_producers_.size() >= kMaxJobProducerCount) job_producers_.clear();
    job_producers_[key] = kind == JobBalance::kBulk ? kBulkProducer : kSmallProducer;
  } else if (lane.class_index_ >= kSmallProducer) {
    job_producers_.erase(key);
  }
  Duration& class_time = classes_[lane.class_index_].virtual_time;
  class_time += usage.execution_time / kWeights[lane.class_index_];
  if (lane.class_index_ <= kLow) class_time = std::min(class_time, virtual_time_ + kMaxPriorityDebt);

  if (lane.tasks_.empty()) {
    lanes_.erase(key);
  } else {
    start_current_task(lane);
  }
  update_ready_count();
}

void CommandQueue::requeue(Lane& lane) {
  const std::lock_guard lock(mutex_);
  --classes_[lane.class_index_].running_count;
  make_ready(lane);
  update_ready_count();
}

void CommandQueue::park(Lane& lane) {
  const std::lock_guard lock(mutex_);
  --classes_[lane.class_index_].running_count;
  update_ready_count();
}

void CommandQueue::unpark(Lane& lane) {
  const std::lock_guard lock(mutex_);
  make_ready(lane, Turn::kFirst);
  update_ready_count();
}

void CommandQueue::set_backlog(uint64_t unapplied_entry_count, int64_t pending_job_count) {
  static auto& task_gauge =
      metrics::get_gauge("quorate_master_queued_tasks", "Commands and jobs in the master's queue");
  static auto& unapplied_gauge =
      metrics::get_gauge("quorate_master_unapplied_entries", "Entries that the master has not applied");
  task_gauge.Set(static_cast<double>(task_count_));
  unapplied_gauge.Set(static_cast<double>(unapplied_entry_count));
  const std::lock_guard lock(mutex_);
  job_balance_.set_backlog(unapplied_entry_count, pending_job_count);
  update_ready_count();
}

void CommandQueue::cancel(OriginId origin, uint64_t connection_id) {
  const std::lock_guard lock(mutex_);
  const auto found = lanes_.find({origin, connection_id});
  if (found != lanes_.end()) found->second.cancelled_through_ = found->second.tasks_.back().id.number;
}

void CommandQueue::start_current_task(Lane& lane) {
  Task& task = lane.tasks_.front();
  lane.current_task_ = &task;
  lane.current_task_bytes_ = get_task_bytes(task);
  if (task.is_job()) {
    lane.class_index_ = kJob;
  } else if (!job_producers_.empty() && job_producers_.contains(get_lane_key(task))) {
    lane.class_index_ = job_producers_.at(get_lane_key(task));
  } else {
    lane.class_index_ = std::min<size_t>(static_cast<size_t>(task.priority), kLow);
  }
  make_ready(lane);
}

void CommandQueue::make_ready(Lane& lane, Turn turn) {
  Class& target = classes_[lane.class_index_];
  // An idle class earns no credit.
  if (target.ready_count++ == 0) target.virtual_time = std::max(target.virtual_time, virtual_time_);
  const OriginId origin = lane.current_task_->id.origin;
  auto queue = std::ranges::find(target.origins, origin, &OriginQueue::origin);
  if (queue == target.origins.end()) {
    // Origins change as nodes restart, so a new one takes over an empty queue.
    queue =
        std::ranges::find_if(target.origins, [](const OriginQueue& other) { return other.lanes.empty(); });
    if (queue == target.origins.end()) queue = target.origins.emplace(queue);
    queue->origin = origin;
  }
  if (turn == Turn::kLast) return queue->lanes.push_back(&lane);
  // Other parked lanes wait for this one, so its class's debt must not delay it.
  queue->lanes.push_front(&lane);
  lane.is_unparked_ = true;
  ++target.unparked_count;
  target.virtual_time = std::min(target.virtual_time, virtual_time_ + kMaxPriorityDebt);
}

bool CommandQueue::can_run(size_t class_index) const {
  const Class& candidate = classes_[class_index];
  if (candidate.ready_count == 0 || candidate.running_count >= kMaxRunningCounts[class_index]) return false;
  // Parked tasks wait for one that has been unparked, so nothing holds that one back.
  if (candidate.unparked_count > 0) return true;
  if (class_index == kJob) return job_balance_.can_run_job();
  if (class_index == kSmallProducer) return job_balance_.can_run_producer(JobBalance::kSmall);
  return class_index != kBulkProducer || job_balance_.can_run_producer(JobBalance::kBulk);
}

void CommandQueue::update_ready_count() {
  size_t ready_count = 0;
  for (size_t index = 0; index < kClassCount; ++index) {
    if (can_run(index)) ready_count += classes_[index].ready_count;
  }
  ready_count_.store(ready_count);
}

}  // namespace quorate::execution
