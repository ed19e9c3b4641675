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

// Ranges of sequence values that the master has reserved for this node. Interactive transactions draw
// from them, so a key that they return is final and conflicts with nothing. Thread-safe.
//
// A range is *superseded* once the master or another node has drawn higher values. A key comes from such a
// range only while this node's blocks draw concurrently, and only if KeyOrder allows it. Otherwise it waits
// for a new reservation. journal/bugs/serial-keys-go-backward.md has the alternatives.
class SequenceCache {
 public:
  using SubmitReservation = std::function<void(execution::ReserveSequence, Callback<WriteOutcome>)>;

  explicit SequenceCache(SubmitReservation submit_reservation)
      : submit_reservation_(std::move(submit_reservation)) {}

  struct KeyOrder {
    sql::KeyDraw draw;
    Index key_index;  // The key must exceed all that were drawn up to this index.
    Index snapshot_index;
    int64_t snapshot_counter = 0;  // The highest value that was drawn up to `snapshot_index`.
    TimePoint opened_at;           // Identifies the transaction.
  };

  struct DrawnValue {
    int64_t value = 0;
    Index key_index;  // With a KeyOrder: it exceeds all keys that were committed up to this index.
  };

  // Blocks while a reservation commits. Throws SqlException if it fails. `check_interrupt` is called
  // regularly during the wait, and may throw. Without `order`, any unused value will do.
  DrawnValue draw_value(std::string_view name, const std::optional<KeyOrder>& order, TimePoint now,
                        absl::FunctionRef<void()> check_interrupt);
  // Makes `run` the next values again, unless this node has drawn or discarded any since.
  void return_values(const KeyRun& run);
  // See Environment::discard_cached_values.
  sql::SequenceRange discard_values(std::string_view name);

 private:
  struct Range {
    int64_t next = 0;
    int64_t last = 0;
    Index index;  // Of its reservation.
    TimePoint reserved_at;
  };
  struct Sequence {
    std::deque<Range> ranges;
    sql::SequenceRange last_run;   // The latest reservations between which nobody else has drawn.
    int64_t returnable_value = 0;  // The last one drawn, or 0.
    int64_t available_count = 0;
    int64_t drawn_count = 0;
    int64_t replaced_at_count = 0;  // `drawn_count` when superseded ranges were last replaced.
    int64_t block_size = 0;
    int64_t max_block_size = 0;
    TimePoint reserved_at;
    bool is_reserving = false;
    bool is_last_range_replacement = false;
    int64_t waiter_count = 0;
    TimePoint last_drawer_opened_at;
    TimePoint last_drawn_at;
    std::optional<TimePoint> overlapped_at;  // When two transactions last drew concurrently.
    std::optional<Error> error;              // Of the last reservation.
  };

  static bool is_concurrent(const Sequence& sequence, TimePoint now);
  static bool is_superseded(const Sequence& sequence, const Range& range,
                            const std::optional<KeyOrder>& order);
  static std::deque<Range>::iterator find_usable_range(Sequence& sequence,
                                                       const std::optional<KeyOrder>& order, TimePoint now);
  static int64_t take_value(Sequence& sequence, const std::deque<Range>::iterator& range);
  // With `is_replacement`, the new range replaces superseded ones. Otherwise it follows those that run out.
  void reserve_range(std::string_view name, Sequence& sequence, bool is_replacement, TimePoint now,
                     std::unique_lock<std::mutex>& lock);

  const SubmitReservation submit_reservation_;
  std::mutex mutex_;
  std::condition_variable reservation_ended_;
  std::map<std::string, Sequence, std::less<>> sequences_;
};

}  // namespace quorate::node
