#pragma once

#include <deque>

#include "base/metrics.h"

namespace quorate::node {

// Times one phase of the batches of a log. Not thread-safe.
class BatchTimer {
 public:
  explicit BatchTimer(const std::string& phase_name) : phase_(phase_name) {}

  // Batches past kMaxBatchCount are not timed. After a truncation, `last_index` may be lower than before.
  void start_batch(Index last_index, TimePoint now) {
    while (!starts_.empty() && starts_.back().first >= last_index) starts_.pop_back();
    if (starts_.size() < kMaxBatchCount) starts_.emplace_back(last_index, now);
  }
  void finish_through(Index index, TimePoint now) {
    for (; !starts_.empty() && starts_.front().first <= index; starts_.pop_front())
      phase_.observe(now - starts_.front().second);
  }

 private:
  static constexpr size_t kMaxBatchCount = 4096;

  const metrics::Phase phase_;
  std::deque<std::pair<Index, TimePoint>> starts_;
};

}  // namespace quorate::node
