#pragma once

#include <deque>
#include <map>

#include "execution/crash_history.h"
#include "execution/replica.h"
#include "execution/worker_pool.h"

namespace quorate::execution {

// Executes announced work on a follower while later entries are installed, and keeps the attempt for the
// work's own entry. That attempt is validated like any other, so an announcement is only a hint.
// Thread-safe, except that calls to match_entries must not overlap each other, nor cancel_all any call but
// poll.
class Preparer {
 public:
  struct Preparation;

  // `on_finished` is called on any thread when list_finished has a new element.
  Preparer(Replica& replica, const CrashHistory& crashes, std::function<void()> on_finished);

  // Takes each batch in log order. Returns for each entry the preparation that it announces or can use, or
  // null. The vector is empty if all would be null.
  std::vector<std::shared_ptr<Preparation>> match_entries(LogPosition first_position,
                                                          const DecodedPayload& payload);
  // Call when the announcement at `position` is installed.
  void start(const std::shared_ptr<Preparation>& preparation, LogPosition position,
             std::optional<std::string_view> reserved_pages);
  // Returns null if there is none. Waits for a running attempt while what it has read is unchanged, and
  // throws AttemptAbandoned if `calling_pool` pauses meanwhile. Only the thread that installs may call it.
  std::unique_ptr<Attempt> take_valid_attempt(Preparation& preparation, const WorkerPool& calling_pool);
  // Destroys the attempts of all work whose own entry has not been matched, and stops all others.
  void cancel_all();
  // Pauses until cancel_all. Returns whether that would now return without waiting.
  bool try_pause() { return workers_.try_pause(); }
  // Call about every millisecond.
  void poll();
  // See Engine.
  std::vector<Index> list_finished(Term term) const;

 private:
  struct FinishedPreparation {
    LogPosition position;  // Of the announcement's first copy.
    std::weak_ptr<Preparation> preparation;
  };

  void cancel_unmatched();
  bool run_task();
  std::unique_ptr<Attempt> execute_preparation(Preparation& preparation);
  bool is_awaited_and_stale(Preparation& preparation, const storage::PageTransaction& transaction);

  Replica& replica_;
  const CrashHistory& crashes_;
  const std::function<void()> on_finished_;
  Term term_;
  std::map<CommandId, std::shared_ptr<Preparation>> unmatched_;

  mutable std::mutex mutex_;
  std::condition_variable finished_;
  std::deque<std::weak_ptr<Preparation>> queue_;
  std::vector<FinishedPreparation> finished_preparations_;
  std::atomic<size_t> queued_count_ = 0;

  WorkerPool workers_;
};

}  // namespace quorate::execution
