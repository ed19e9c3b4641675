#include "execution/scheduler/command_queue.h"

#include <algorithm>

#include "base/cpu/cache_prefetch.h"

namespace quorate::execution {
namespace {

// By class: the priorities, then jobs.
constexpr std::array kWeights = {get_weight(Priority::kHigh), get_weight(Priority::kNormal),
                                 get_weight(Priority::kLow), 2};
// One long command must not stop its whole class while the others catch up with it.
constexpr Duration kMaxPriorityDebt = std::chrono::milliseconds(2);
// Jobs pass no admission, so slower ones must repay more of their time.
constexpr Duration kMaxJobDebt = std::chrono::milliseconds(25);
constexpr Duration kMaxCredit = std::chrono::milliseconds(2);
// Closed connections are never reported, so the set of job producers is emptied at this size.
constexpr size_t kMaxJobProducerCount = 100'000;
constexpr size_t kQueuedBytesPerReserveByte = 16;

size_t get_task_class_index(const Task& task) {
  return task.is_job() ? CommandQueue::kJobClassIndex
                       : static_cast<size_t>(std::min(task.priority, Priority::kLow));
}

std::pair<OriginId, uint64_t> get_lane_key(const Task& task) {
  return {task.id.origin, task.connection_id};
}

}  // namespace

size_t CommandQueue::get_task_bytes(const Task& task) {
  return task.is_job() ? 0 : sizeof task + task.work->size();
}

size_t CommandQueue::Lane::count_bytes() const {
  size_t byte_count = 0;
  for (const Task& task : tasks_) byte_count += task.queued_bytes;
  return byte_count;
}

bool CommandQueue::has_room(const Task& command, size_t max_bytes) const {
  if (queued_bytes_ <= max_bytes) return true;
  const Class& target = classes_[get_task_class_index(command)];
  const size_t used_bytes =
      lanes_.contains(get_lane_key(command)) ? target.queued_bytes : target.current_task_bytes;
  return used_bytes + get_task_bytes(command) <= max_bytes / kQueuedBytesPerReserveByte;
}

void CommandQueue::push(Task task) {
  task.queued_bytes = get_task_bytes(task);
  queued_bytes_ += task.queued_bytes;
  classes_[get_task_class_index(task)].queued_bytes += task.queued_bytes;
  ++task_count_;
  Lane& lane = lanes_[get_lane_key(task)];
  lane.tasks_.push_back(std::move(task));
  if (lane.tasks_.size() == 1) start_current_task(lane);
  update_ready_count();
}

CommandQueue::Lane* CommandQueue::pop() {
  Class* next = nullptr;
  for (Class& candidate : classes_) {
    if (candidate.runnable_count > 0 && (next == nullptr || candidate.virtual_time < next->virtual_time)) {
      next = &candidate;
    }
  }
  if (next == nullptr) return nullptr;
  // A class that JobThrottle has held back earns no credit, as an idle one does not.
  next->virtual_time = std::max(next->virtual_time, virtual_time_ - kMaxCredit);
  virtual_time_ = std::max(virtual_time_, next->virtual_time);

  do {
    next->kind_index = (next->kind_index + 1) % kProducerKindCount;
  } while (count_runnable_lanes(next - classes_.data(), next->kind_index) == 0);
  Lane* lane = &next->ready_lanes[next->kind_index].pop();
  prefetch_tasks(*lane, next->ready_lanes[next->kind_index]);
  if (std::exchange(lane->is_unparked_, false)) --next->unparked_count;
  --next->ready_count;
  ++next->running_count;
  update_ready_count();
  return lane;
}

// A long queue has left the CPU's cache. Each step needs what an earlier call has loaded.
void CommandQueue::prefetch_tasks(const Lane& popped_lane, const LaneRotation<Lane>& rotation) {
  if (const Lane* lane = rotation.find_upcoming_lane(1)) prefetch_bytes(lane, sizeof *lane);
  if (const Lane* lane = rotation.find_upcoming_lane(0)) prefetch_bytes(lane->current_task_, sizeof(Task));
  if (popped_lane.tasks_.size() > 1) prefetch_bytes(&*std::next(popped_lane.tasks_.begin()), sizeof(Task));
}

void CommandQueue::finish(Lane& lane, Usage usage) {
  const auto key = get_lane_key(lane.tasks_.front());
  if (lane.class_index_ == kJobClassIndex) {
    job_throttle_.record_job(usage.execution_time);
  } else {
    if (const ProducerKind kind = job_throttle_.classify_command(usage.pending_job_delta);
        kind != ProducerKind::kNone) {
      if (job_producers_.size() >= kMaxJobProducerCount) job_producers_.clear();
      job_producers_[key] = kind;
    } else if (lane.producer_kind_ != ProducerKind::kNone) {
      job_producers_.erase(key);
    }
    job_throttle_.record_command(static_cast<Priority>(lane.class_index_), usage.pending_job_delta);
  }
  charge_time(lane, usage.execution_time);
  remove_current_task(lane);
}

void CommandQueue::charge_time(const Lane& lane, Duration execution_time) {
  Duration& class_time = classes_[lane.class_index_].virtual_time;
  class_time =
      std::min(class_time + execution_time / kWeights[lane.class_index_],
               virtual_time_ + (lane.class_index_ == kJobClassIndex ? kMaxJobDebt : kMaxPriorityDebt));
}

void CommandQueue::evict_job(Lane& lane) {
  remove_current_task(lane);
}

void CommandQueue::set_has_evicted_jobs(bool has_evicted_jobs) {
  has_evicted_jobs_ = has_evicted_jobs;
  update_ready_count();
}

void CommandQueue::remove_current_task(Lane& lane) {
  queued_bytes_ -= lane.current_task_bytes_;
  classes_[lane.class_index_].queued_bytes -= lane.current_task_bytes_;
  classes_[lane.class_index_].current_task_bytes -= lane.current_task_bytes_;
  --task_count_;
  const auto key = get_lane_key(lane.tasks_.front());
  lane.tasks_.pop_front();
  --classes_[lane.class_index_].running_count;
  if (lane.tasks_.empty()) {
    lanes_.erase(key);
  } else {
    start_current_task(lane);
  }
  update_ready_count();
}

void CommandQueue::requeue(Lane& lane) {
  --classes_[lane.class_index_].running_count;
  make_ready(lane);
  update_ready_count();
}

bool CommandQueue::must_throttle(const Lane& lane, int64_t pending_job_delta) const {
  if (!job_throttle_.has_debt() || lane.class_index_ == kJobClassIndex) return false;
  if (lane.current_task_->has_step) return false;  // The jobs may be waiting for its load.
  const ProducerKind kind = job_throttle_.classify_command(pending_job_delta);
  // A lane's kind only rises, so a command is throttled at most twice.
  return kind > lane.producer_kind_ && !can_run_command(lane.class_index_, kind);
}

void CommandQueue::throttle(Lane& lane, int64_t pending_job_delta) {
  lane.producer_kind_ = job_throttle_.classify_command(pending_job_delta);
  requeue(lane);
}

void CommandQueue::park(Lane& lane) {
  --classes_[lane.class_index_].running_count;
  ++classes_[lane.class_index_].parked_count;
  update_ready_count();
}

void CommandQueue::unpark(Lane& lane, Turn turn) {
  --classes_[lane.class_index_].parked_count;
  make_ready(lane, turn);
  update_ready_count();
}

void CommandQueue::set_backlog(uint64_t unapplied_entry_count, int64_t pending_job_count) {
  job_throttle_.set_backlog(unapplied_entry_count, pending_job_count);
  update_ready_count();
}

void CommandQueue::cancel(OriginId origin, uint64_t connection_id) {
  const auto found = lanes_.find({origin, connection_id});
  if (found == lanes_.end()) return;
  found->second.cancelled_through_ = found->second.tasks_.back().id.number;
  first_interruption_at_ = TimePoint::min();
}

void CommandQueue::resume_interrupted_tasks(TimePoint now) {
  if (now < first_interruption_at_) return;
  first_interruption_at_ = TimePoint::max();
  for (Class& target : classes_) {
    const auto try_resume = [&](Lane* lane) {
      if (!lane->is_interrupted(now)) {
        first_interruption_at_ = std::min(first_interruption_at_, lane->current_task_->deadline);
        return false;
      }
      target.ready_lanes[static_cast<size_t>(ProducerKind::kNone)].push_back(lane->current_task_->id.origin,
                                                                             *lane);
      return true;
    };
    for (const ProducerKind kind : {ProducerKind::kSmall, ProducerKind::kBulk})
      target.ready_lanes[static_cast<size_t>(kind)].remove_if(try_resume);
  }
  update_ready_count();
}

void CommandQueue::start_current_task(Lane& lane) {
  Task& task = lane.tasks_.front();
  lane.current_task_ = &task;
  lane.current_task_bytes_ = task.queued_bytes;
  lane.class_index_ = get_task_class_index(task);
  classes_[lane.class_index_].current_task_bytes += lane.current_task_bytes_;
  const auto producer =
      job_producers_.empty() ? job_producers_.end() : job_producers_.find(get_lane_key(task));
  lane.producer_kind_ = producer == job_producers_.end() ? ProducerKind::kNone : producer->second;
  make_ready(lane);
}

void CommandQueue::make_ready(Lane& lane, Turn turn) {
  Class& target = classes_[lane.class_index_];
  // An idle class earns no credit.
  if (target.ready_count++ == 0) target.virtual_time = std::max(target.virtual_time, virtual_time_);
  const OriginId origin = lane.current_task_->id.origin;
  if (turn == Turn::kLast) {
    if (lane.producer_kind_ != ProducerKind::kNone) {
      first_interruption_at_ = std::min(
          first_interruption_at_, lane.is_cancelled() ? TimePoint::min() : lane.current_task_->deadline);
    }
    return target.ready_lanes[static_cast<size_t>(lane.producer_kind_)].push_back(origin, lane);
  }
  // Other parked lanes wait for this one, so no debt may delay it.
  target.ready_lanes[static_cast<size_t>(ProducerKind::kNone)].push_front(origin, lane);
  lane.is_unparked_ = true;
  ++target.unparked_count;
  target.virtual_time = std::min(target.virtual_time, virtual_time_ + kMaxPriorityDebt);
}

// While all jobs are parked, none can repay a debt. Those that only wait for the followers soon will.
bool CommandQueue::can_run_command(size_t class_index, ProducerKind kind) const {
  if (job_throttle_.can_run_command(static_cast<Priority>(class_index), kind)) return true;
  const Class& jobs = classes_[kJobClassIndex];
  return (jobs.parked_count > 0 || has_evicted_jobs_) && jobs.ready_count + jobs.running_count == 0 &&
         can_start_long_job() && !job_throttle_.is_backlog_full();
}

size_t CommandQueue::count_runnable_lanes(size_t class_index, size_t kind_index) const {
  const Class& candidate = classes_[class_index];
  const bool can_run = class_index == kJobClassIndex
                           ? candidate.unparked_count > 0 || job_throttle_.can_run_job()
                           : can_run_command(class_index, static_cast<ProducerKind>(kind_index));
  return can_run ? candidate.ready_lanes[kind_index].get_size() : 0;
}

void CommandQueue::update_ready_count() {
  size_t ready_count = 0;
  for (size_t class_index = 0; class_index < classes_.size(); ++class_index) {
    Class& target = classes_[class_index];
    target.runnable_count = 0;
    if (target.ready_count == 0 || target.running_count >= kMaxRunningCounts[class_index]) continue;
    for (size_t kind_index = 0; kind_index < kProducerKindCount; ++kind_index) {
      target.runnable_count += count_runnable_lanes(class_index, kind_index);
    }
    ready_count += target.runnable_count;
  }
  ready_count_ = ready_count;
}

}  // namespace quorate::execution
