#pragma once

#include <absl/container/flat_hash_set.h>

#include <map>

#include "execution/scheduler/command_queue.h"

namespace quorate::execution {

// A running task that keeps conflicting reserves what it read. Younger tasks that write there then wait
// without a thread, so the oldest is sure to finish. A task's ticket gives its age. Not thread-safe.
class Reservations {
 public:
  Reservations(CommandQueue& queue, ConflictTable& conflicts) : queue_(queue), conflicts_(conflicts) {}

  // Each adds to the task's reservation. `resources` were read at `snapshot_index`.
  void reserve(Task& task, std::span<const Resource> resources, Index snapshot_index);
  // Extends it to the unread pages of its b-trees: it also stops a writer that has only read a reserved page,
  // as each writer of a b-tree reads the root.
  void reserve_btrees(Task& task);
  void reserve_everything(Task& task);
  // Ends the task's reservation, if it has one, and resumes the lanes that wait for it.
  void release(const Task& task);
  // An older task may write what a younger one has reserved. Call the first when a task with a ticket is
  // installed. The second returns whether that has happened to `task`, which has a reservation, and resets
  // it.
  void flag_overtaken_tasks(const Task& installed_task);
  bool take_overtaken_flag(const Task& task);

  // Returns the ticket of an older task whose reservation stops an attempt with these sets, or 0.
  uint64_t find_blocking_ticket(const Task& task, std::span<const Resource> read_set,
                                std::span<const Resource> write_set) const;
  // Sets a running lane aside until the reservation of `blocking_ticket` ends.
  void park(CommandQueue::Lane& lane, uint64_t blocking_ticket);
  // Resumes the parked tasks that are cancelled or past their deadline, so that they can fail.
  void resume_interrupted_tasks(TimePoint now);

 private:
  using LanesByTicket = std::map<uint64_t, CommandQueue::Lane*>;

  struct Reservation {
    absl::flat_hash_set<Resource> resources;
    std::shared_ptr<ConflictTable::TrackedWrites> tracked_writes;  // Of a long task.
    bool is_overtaken = false;
    bool has_btrees = false;
    bool has_everything = false;
  };
  struct Waiters {
    LanesByTicket short_tasks;
    LanesByTicket long_tasks;
  };

  uint64_t assign_ticket(Task& task);

  CommandQueue& queue_;
  ConflictTable& conflicts_;
  uint64_t last_ticket_ = 0;
  std::map<uint64_t, Reservation> reservations_;    // By ticket.
  absl::flat_hash_map<uint64_t, Waiters> waiters_;  // By the ticket that they wait for.
};

}  // namespace quorate::execution
