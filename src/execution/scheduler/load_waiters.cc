#include "execution/scheduler/load_waiters.h"

#include <random>

namespace quorate::execution {
namespace {

constexpr Duration kMaxStepDelay = std::chrono::milliseconds(100);

Duration draw_step_delay() {
  thread_local std::minstd_rand random(std::random_device{}());
  return Duration(std::uniform_int_distribution<Duration::rep>(0, kMaxStepDelay.count())(random));
}

}  // namespace

void LoadWaiters::park(CommandQueue::Lane& lane, TimePoint end_time) {
  const Task& task = lane.get_current_task();
  const Connection connection{task.id.origin, task.connection_id};
  const Waiter waiter{&lane, end_time, lane.count_bytes(), ++version_};
  queue_.park(lane);
  waiters_.emplace(connection, waiter);
  end_times_.emplace(end_time, connection);
  byte_count_ += waiter.byte_count;
  change_waiter_count_ += task.waits_for_change ? 1 : 0;
}

bool LoadWaiters::try_admit_command(const Task& command) {
  const auto found = waiters_.find({command.id.origin, command.connection_id});
  if (found == waiters_.end()) return true;
  if (is_full()) return false;
  const size_t byte_count = CommandQueue::get_task_bytes(command);
  found->second.byte_count += byte_count;
  byte_count_ += byte_count;
  return true;
}

void LoadWaiters::resume_connection(Connection connection, TimePoint now) {
  const auto node = waiters_.extract(connection);
  if (!node) return;
  const Waiter& waiter = node.mapped();
  Task& task = waiter.lane->get_current_task();
  end_times_.erase({waiter.end_time, connection});
  byte_count_ -= waiter.byte_count;
  change_waiter_count_ -= task.waits_for_change ? 1 : 0;
  ++version_;
  task.received_at = now;  // The wait is no sign of overload.
  queue_.unpark(*waiter.lane, CommandQueue::Turn::kLast);
}

void LoadWaiters::resume_if(absl::FunctionRef<bool(const Task&)> predicate, TimePoint now) {
  std::vector<std::pair<uint64_t, Connection>> connections;
  for (const auto& [connection, waiter] : waiters_) {
    if (predicate(waiter.lane->get_current_task())) connections.emplace_back(waiter.position, connection);
  }
  std::ranges::sort(connections);
  for (const auto& [position, connection] : connections) resume_connection(connection, now);
}

// A step would lock its table again before the evicted jobs are back, so it follows after a delay. That is
// random, since a constant one would let a client whose uploads are shorter overtake the step every time.
void LoadWaiters::resume_all(TimePoint now) {
  resume_if([](const Task& task) { return !task.is_step; }, now);
  std::map<uint64_t, Connection> steps;  // By position.
  for (const auto& [connection, waiter] : waiters_) {
    if (waiter.end_time > now + kMaxStepDelay) steps.emplace(waiter.position, connection);
  }
  if (steps.empty()) return;
  TimePoint end_time = now + draw_step_delay();
  for (const auto& [position, connection] : steps) {
    end_times_.erase({std::exchange(waiters_.at(connection).end_time, end_time), connection});
    end_times_.emplace(end_time, connection);
    end_time += Duration(1);  // Keeps their order.
  }
}

void LoadWaiters::resume_change_waiters(TimePoint now) {
  if (change_waiter_count_ != 0) resume_if([](const Task& task) { return task.waits_for_change; }, now);
}

void LoadWaiters::resume_expired(TimePoint now) {
  while (!end_times_.empty() && end_times_.begin()->first <= now)
    resume_connection(end_times_.begin()->second, now);
}

std::vector<LoadWaiters::Connection> LoadWaiters::list_connections() const {
  std::vector<Connection> connections;
  connections.reserve(waiters_.size());
  for (const auto& [connection, waiter] : waiters_) connections.push_back(connection);
  return connections;
}

}  // namespace quorate::execution
