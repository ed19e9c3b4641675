#pragma once

#include <algorithm>

#include "base/types.h"

namespace quorate::pgwire {

// Limits a connection's unfinished writes by the memory that their results are expected to take. The result
// of a submitted write arrives whether or not the client reads it. Not thread-safe.
class ResultWindow {
 public:
  explicit ResultWindow(size_t max_bytes)
      : max_bytes_(max_bytes), max_write_count_(std::max<size_t>(max_bytes / kAssumedResultBytes, 1)) {}

  void add_write() { ++write_count_; }

  void finish_write(size_t result_bytes, bool is_success) {
    --write_count_;
    // A short error says nothing about the size of the rows.
    if (is_success) {
      max_write_count_ += kGrowthPerResult;
      expected_result_bytes_ -= expected_result_bytes_ / kDecayDivisor;
    }
    expected_result_bytes_ = std::max(expected_result_bytes_, result_bytes);
  }

  // The expected size of the results of all unfinished writes.
  size_t estimate_bytes() const { return write_count_ * expected_result_bytes_; }
  bool is_full() const { return write_count_ >= max_write_count_ || estimate_bytes() >= max_bytes_; }

 private:
  static constexpr size_t kAssumedResultBytes = 256 * kKiB;  // Before the connection's first result.
  static constexpr size_t kGrowthPerResult = 8;
  static constexpr size_t kDecayDivisor = 16;

  const size_t max_bytes_;
  size_t max_write_count_;
  size_t write_count_ = 0;
  size_t expected_result_bytes_ = 0;  // The largest recent result.
};

}  // namespace quorate::pgwire
