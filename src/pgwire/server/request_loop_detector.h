#pragma once

#include <optional>

#include "base/types.h"

namespace quorate::pgwire {

// Recognizes a thread whose only work is one client that sends its next request as soon as it has a reply, as
// a driver's `executemany` does. Waking an idle CPU takes longer than such a statement, so that thread polls
// for the next request instead of sleeping. See journal/client-round-trips.md.
class RequestLoopDetector {
 public:
  static constexpr Duration kMaxGap = std::chrono::microseconds(200);

  // Call after each wait that has lasted `wait_duration`. `process_id` names the connection that ended it, if
  // that was the only event.
  void record_wait(Duration wait_duration, std::optional<uint32_t> process_id) {
    const bool is_repeated = process_id && process_id == process_id_ && wait_duration < kMaxGap;
    request_count_ = is_repeated ? std::min(request_count_ + 1, kMinRequestCount) : 0;
    process_id_ = process_id;
  }

  // Whether to poll for up to kMaxGap.
  bool expects_request() const { return request_count_ == kMinRequestCount; }

 private:
  static constexpr int kMinRequestCount = 8;  // More than a typical transaction block has.

  std::optional<uint32_t> process_id_;
  int request_count_ = 0;
};

}  // namespace quorate::pgwire
