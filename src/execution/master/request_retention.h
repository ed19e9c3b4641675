// Bounds the records of request IDs that carry their time. The *request horizon* is a replicated time that
// only grows: an ID from before it is refused, whatever any clock or setting says later, so its record can
// go.
#pragma once

#include "base/wakeup.h"
#include "execution/replica.h"

namespace quorate::execution {

// The master calls both after an attempt has looked up a request ID with time `request_time_ms`. The first
// returns the horizon to sequence, if `expiry_time_ms` allows a later one.
std::optional<int64_t> find_next_request_horizon(const RecordState& records, int64_t expiry_time_ms,
                                                 int64_t request_time_ms);
// Throws SqlException if the ID is before the horizon.
void check_request_time(const RecordState& records, int64_t request_time_ms);

// Removes the records before the horizon from this node's store, on a thread of its own.
class RequestReclaimer {
 public:
  explicit RequestReclaimer(Replica& replica);
  ~RequestReclaimer();

 private:
  void reclaim_if_due();

  Replica& replica_;
  Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace quorate::execution
