#include "execution/scheduler/reservations.h"

#include <algorithm>
#include <ranges>

namespace quorate::execution {

uint64_t Reservations::assign_ticket(Task& task) {
  if (task.reservation_ticket == 0) task.reservation_ticket = ++last_ticket_;
  return task.reservation_ticket;
}

void Reservations::reserve(Task& task, std::span<const Resource> resources, Index snapshot_index) {
  Reservation& reservation = reservations_[assign_ticket(task)];
  absl::flat_hash_set<Resource>& reserved = reservation.resources;
  reserved.insert(resources.begin(), resources.end());
  if (!task.long_task) return;
  const std::vector<Resource> split_pages = conflicts_.find_split_pages(resources, snapshot_index);
  reserved.insert(split_pages.begin(), split_pages.end());
  conflicts_.track_writes(reservation.tracked_writes, resources, snapshot_index);
  conflicts_.track_writes(reservation.tracked_writes, split_pages, snapshot_index);
}

void Reservations::reserve_btrees(Task& task) {
  reservations_[assign_ticket(task)].has_btrees = true;
}

void Reservations::reserve_everything(Task& task) {
  reservations_[assign_ticket(task)].has_everything = true;
}

void Reservations::release(const Task& task) {
  if (task.reservation_ticket == 0) return;
  reservations_.erase(task.reservation_ticket);
  auto node = waiters_.extract(task.reservation_ticket);
  if (!node) return;
  auto& [short_tasks, long_tasks] = node.mapped();

  // Long waiters tend to conflict with each other, and a conflict is expensive, so they resume one at a time.
  if (!long_tasks.empty()) {
    const auto oldest = long_tasks.extract(long_tasks.begin());
    if (!long_tasks.empty()) waiters_[oldest.key()].long_tasks.merge(long_tasks);
    queue_.unpark(*oldest.mapped());
  }
  // Each goes to the front of its queue, so the oldest runs first.
  for (const auto& [ticket, lane] : std::views::reverse(short_tasks)) queue_.unpark(*lane);
}

void Reservations::flag_overtaken_tasks(const Task& installed_task) {
  for (auto entry = reservations_.upper_bound(installed_task.reservation_ticket);
       entry != reservations_.end(); ++entry)
    entry->second.is_overtaken = true;
}

bool Reservations::take_overtaken_flag(const Task& task) {
  return std::exchange(reservations_.at(task.reservation_ticket).is_overtaken, false);
}

uint64_t Reservations::find_blocking_ticket(const Task& task, std::span<const Resource> read_set,
                                            std::span<const Resource> write_set) const {
  for (const auto& [ticket, reservation] : reservations_) {
    if (task.reservation_ticket != 0 && ticket >= task.reservation_ticket) break;
    for (const Resource resource : write_set) {
      if (reservation.has_everything || reservation.resources.contains(resource)) return ticket;
    }
    if (!reservation.has_btrees || std::ranges::none_of(write_set, is_page)) continue;
    for (const Resource resource : read_set) {
      if (is_page(resource) && resource != kSchemaResource && reservation.resources.contains(resource))
        return ticket;
    }
  }
  return 0;
}

void Reservations::park(CommandQueue::Lane& lane, uint64_t blocking_ticket) {
  Task& task = lane.get_current_task();
  queue_.park(lane);
  Waiters& waiters = waiters_[blocking_ticket];
  (task.long_task ? waiters.long_tasks : waiters.short_tasks).emplace(assign_ticket(task), &lane);
}

void Reservations::resume_interrupted_tasks(TimePoint now) {
  const auto try_resume = [&](const LanesByTicket::value_type& waiter) {
    CommandQueue::Lane& lane = *waiter.second;
    if (!lane.is_interrupted(now)) return false;
    lane.get_current_task().parked_read_set.clear();  // A failure needs no reservation or announcement.
    queue_.unpark(lane);
    return true;
  };
  for (auto& [ticket, waiters] : waiters_) {
    std::erase_if(waiters.short_tasks, try_resume);
    std::erase_if(waiters.long_tasks, try_resume);
  }
}

}  // namespace quorate::execution
