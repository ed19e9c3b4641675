#pragma once

#include <absl/functional/function_ref.h>

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>

#include "execution/entry.h"
#include "node/database.h"
#include "sqlite/environment.h"

namespace quorate::node {

// Blocks of sequence values that the master has reserved for this node. Interactive transactions draw
// from them, so a key that they return is final and conflicts with nothing. Thread-safe.
class SequenceCache {
 public:
  using SubmitReservation = std::function<void(execution::ReserveSequence, Callback<WriteOutcome>)>;

  explicit SequenceCache(SubmitReservation submit_reservation)
      : submit_reservation_(std::move(submit_reservation)) {}

  // Blocks while a reservation commits. Throws SqlException if it fails. `check_interrupt` is called
  // regularly during the wait, and may throw. `is_small` says that the values are of type SMALLINT.
  int64_t draw_value(std::string_view name, bool is_small, absl::FunctionRef<void()> check_interrupt);
  // See Environment::discard_cached_values.
  sql::SequenceRange discard_values(std::string_view name);

 private:
  struct Range {
    int64_t next = 0;
    int64_t last = 0;
  };
  struct Sequence {
    std::deque<Range> ranges;
    sql::SequenceRange last_run;  // The latest reservations between which nobody else has drawn.
    int64_t available_count = 0;
    int64_t drawn_count = 0;
    int64_t block_size = 0;
    int64_t max_block_size = 0;
    TimePoint reserved_at;
    bool is_reserving = false;
    std::optional<Error> error;  // Of the last reservation.
  };

  void reserve_block(std::string_view name, Sequence& sequence, std::unique_lock<std::mutex>& lock);

  const SubmitReservation submit_reservation_;
  std::mutex mutex_;
  std::condition_variable reservation_ended_;
  std::map<std::string, Sequence, std::less<>> sequences_;
};

}  // namespace quorate::node
