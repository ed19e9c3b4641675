#pragma once

#include <algorithm>
#include <optional>

#include "base/types.h"

namespace quorate::node {

// The lowest sample of a delay. It rises by one part in `drift_divisor` of the elapsed time, so that it
// follows a lasting change, such as a longer route. Not thread-safe.
class DriftingMinimum {
 public:
  explicit DriftingMinimum(int drift_divisor) : drift_divisor_(drift_divisor) {}

  // Returns the new minimum.
  Duration add_sample(Duration sample, TimePoint now) {
    minimum_ = minimum_ ? std::min(sample, *minimum_ + (now - sampled_at_) / drift_divisor_) : sample;
    sampled_at_ = now;
    return *minimum_;
  }
  Duration get_minimum() const { return minimum_.value_or(Duration()); }

 private:
  int drift_divisor_;
  std::optional<Duration> minimum_;
  TimePoint sampled_at_;
};

}  // namespace quorate::node
