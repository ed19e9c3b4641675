#pragma once

#include <absl/container/flat_hash_set.h>

#include <deque>
#include <functional>
#include <map>

#include "execution/master/command_queue.h"
#include "execution/replica.h"

namespace quorate::execution {

// The master's one serial step: it validates an attempt, gives it the next index and installs it. The
// workers run it themselves under a lock. A thread of its own compresses the entries into batches.
// Thread-safe.
class Sequencer {
 public:
  enum class ValidationResult {
    kValid,
    kConflict,  // Something that the attempt read has changed.
    kReserved,  // The attempt writes something that an older task has reserved.
  };

  // `on_sealed` gets the batches in order, with no commit index set.
  Sequencer(Replica& replica, Term term, OriginId origin, std::function<void(ExecutedBatch)> on_sealed);
  ~Sequencer();

  // Installs the attempt if it is valid.
  ValidationResult sequence(const Task& task, std::string_view inputs, Attempt& attempt);
  bool is_valid(const Attempt& attempt);
  // Installs nothing. Unless the validation is kReserved, reserves the attempt's read set in the same step.
  ValidationResult validate_and_reserve(Task& task, const Attempt& attempt);
  // Sequences an Announce of `task`.
  void announce(const Task& task, std::string_view inputs);
  void advance_request_horizon(int64_t time_ms);
  // The last index of a task that was not long.
  Index get_last_short_index() const { return last_short_index_.load(std::memory_order_relaxed); }

  // Keeps younger tasks from writing `resources` until release, so that the oldest task that keeps
  // conflicting is sure to finish. Adds to the task's reservation, and gives it a ticket if it has none.
  // `resources` were read at `snapshot_index`.
  void reserve(Task& task, std::span<const Resource> resources, Index snapshot_index);
  void reserve_everything(Task& task);
  void release(const Task& task);
  // Gives the task a ticket if it has none. Returns that of an older task that has reserved part of
  // `write_set`, or 0.
  uint64_t find_blocking_ticket(Task& task, std::span<const Resource> write_set);

  // Passes all sequenced entries to `on_sealed` before it returns, and returns their count.
  int64_t seal_batches();

 private:
  struct OpenBatch {
    Index first_index;
    Index last_index;
    std::string encoded_entries;
    std::vector<OwnResult> own_results;
  };
  struct Reservation {
    absl::flat_hash_set<Resource> resources;
    bool has_everything = false;
  };

  // Sequences `work`, which reads nothing, as the work of `task`.
  void sequence_internal_work(Task task, const Work& work, std::string_view inputs);
  Reservation& get_reservation(Task& task);
  void add_to_reservation(Task& task, std::span<const Resource> resources, Index snapshot_index);
  uint64_t find_older_reservation(const Task& task, std::span<const Resource> write_set) const;

  Replica& replica_;
  const Term term_;
  const OriginId origin_;
  const std::function<void(ExecutedBatch)> on_sealed_;

  AdaptiveMutex mutex_;
  std::atomic<Index> last_short_index_;
  std::deque<OpenBatch> open_batches_;
  std::map<uint64_t, Reservation> reservations_;  // By ticket.
  uint64_t last_ticket_ = 0;

  std::mutex seal_mutex_;
  Wakeup seal_wakeup_;
  std::jthread seal_thread_;
};

}  // namespace quorate::execution
