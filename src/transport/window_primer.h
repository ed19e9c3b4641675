#pragma once

#include "transport/tcp_tuning.h"

namespace quorate::transport {

// Decides how much padding opens the congestion window of an idle connection. After a change of master, such
// a connection must at once carry the whole load, and TCP's slow start would take six round trips.
// journal/handover.md has the measurements.
class WindowPrimer {
 public:
  // Call about every 50 ms. Returns the bytes to send now, so that the window comes to fit
  // `bytes_per_second`. It gives up for good on a link that queues or loses that much.
  size_t take_padding_bytes(const TcpSample& sample, size_t bytes_per_second);

 private:
  size_t sent_bytes_ = 0;
  bool has_given_up_ = false;
};

}  // namespace quorate::transport
