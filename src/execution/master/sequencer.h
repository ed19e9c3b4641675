#pragma once

#include <functional>

#include "execution/replica.h"

namespace quorate::execution {

// Gives each of the master's valid attempts the next index, installs it, and adds its entry to a batch.
// Thread-safe, except that calls to sequence must not overlap each other.
class Sequencer {
 public:
  // `on_sealed` gets the batches in order, with no commit index set.
  Sequencer(Replica& replica, Term term, OriginId origin, std::function<void(ExecutedBatch)> on_sealed);

  // `work` is the encoded Work of `attempt`.
  Index sequence(CommandId id, std::string_view work, std::string_view inputs, Attempt& attempt);

  // When the oldest entry that is not sealed was sequenced.
  std::optional<TimePoint> get_batch_open_time() const {
    const TimePoint time = batch_opened_at_;
    return time == TimePoint::max() ? std::nullopt : std::optional(time);
  }
  // Passes all sequenced entries to `on_sealed` before it returns.
  void seal_batches();

 private:
  struct OpenBatch {
    Index first_index;
    Index last_index;
    std::string encoded_entries;
    std::vector<OwnResult> own_results;
    std::vector<sql::KeyChange> key_changes;
  };

  Replica& replica_;
  const Term term_;
  const OriginId origin_;
  const std::function<void(ExecutedBatch)> on_sealed_;

  std::mutex seal_mutex_;  // Keeps the batches in order. Locked before `batch_mutex_`.
  AdaptiveMutex batch_mutex_;
  std::vector<OpenBatch> open_batches_;
  std::atomic<TimePoint> batch_opened_at_ = TimePoint::max();
  size_t last_batch_bytes_ = 0;
};

}  // namespace quorate::execution
