// The Linux TCP settings of peer connections. journal/peer-transport.md has the measurements.
#pragma once

#include "base/types.h"

namespace quorate::transport {

// Logs once for each option that the kernel refuses, and goes on without it.
void tune_socket(int descriptor);
// Call before connecting. Limits the segments of both directions to `segment_bytes`, TCP options included.
void limit_segment_size(int descriptor, size_t segment_bytes);

// Every 10 s, BBR cuts its window to 4 packets for 200 ms to measure the round trip. Restarting it more
// often than that avoids the pause, and keeps the window.
constexpr auto kCongestionControlRestartInterval = std::chrono::seconds(5);
// Outside its start-up phase, BBR takes seconds to follow a burst. So it is restarted this often while the
// link has no queue that start-up would lengthen.
constexpr auto kUnqueuedRestartInterval = std::chrono::milliseconds(90);

void restart_congestion_control(int descriptor);

// The kernel's view of a connection. The counts are totals that wrap around.
struct TcpSample {
  Duration round_trip{};  // Smoothed.
  Duration min_round_trip{};
  uint32_t sent_segment_count = 0;
  uint32_t retransmission_count = 0;
  uint32_t duplicate_count = 0;  // Retransmissions that the receiver reported as needless.
  size_t window_bytes = 0;       // The congestion window.
  size_t segment_bytes = 0;      // The payload of a full segment.
  uint64_t acknowledged_bytes = 0;
  size_t unsent_bytes = 0;
  size_t unacknowledged_bytes = 0;   // Sent ones, rounded up to full segments.
  bool is_idle = true;               // Everything is sent and acknowledged.
  bool is_peer_window_open = false;  // A full segment fits. A paused process closes its window.
  // While the kernel is retransmitting or probing, the time since the last acknowledgement, else 0. A slow
  // link or a paused process still acknowledges.
  Duration silence{};

  bool has_queue() const { return round_trip - min_round_trip > std::chrono::milliseconds(8); }
  // BBR's window covers twice its minimum round trip plus 100 ms. Past that, its rate keeps falling.
  bool has_outdated_minimum() const {
    return round_trip > 2 * min_round_trip + std::chrono::milliseconds(100);
  }
};

// Returns an idle sample if the connection has failed.
TcpSample sample_connection(int descriptor);

}  // namespace quorate::transport
