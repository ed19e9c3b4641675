// Exact statistics over histories. A request belongs to the window that holds its due time.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "tools/bench/history.h"

namespace quorate::bench {

constexpr Micros kStallThreshold = kMillisecond;

struct Distribution {
  size_t count = 0;
  double p50_ms = 0;
  double p99_ms = 0;
  double p999_ms = 0;
  double max_ms = 0;
};

// Percentiles are by nearest rank.
Distribution summarize_durations(std::vector<uint32_t> durations_us);

struct Window {
  Micros begin = 0;
  Micros end = 0;

  double get_seconds() const { return to_seconds(end - begin); }
};

// An abandoned request counts with the time until it was abandoned.
struct SiteStatistics {
  Distribution commit;            // Of writes with normal priority.
  Distribution commit_from_send;  // The same without the wait for a connection.
  Distribution linearizable_read;
  Distribution session_read;
  Distribution waiting_session_read;
};

struct WindowStatistics {
  std::map<std::string, SiteStatistics> sites;
  size_t offered_count = 0;
  size_t timely_count = 0;  // Acknowledged within 1 s of the due time.
  size_t abandoned_count = 0;
  Distribution low_priority_commit;
  Distribution generator_lag;
  size_t stalled_count = 0;  // Writes that the generator created more than kStallThreshold late.
};

WindowStatistics compute_statistics(const std::deque<History>& histories, Window window);

// The milliseconds in which each site's clients received acknowledgements.
class AcknowledgementTimes {
 public:
  explicit AcknowledgementTimes(const std::deque<History>& histories);

  // The longest time without an acknowledgement that overlaps `window`. The gaps before the first and after
  // the last acknowledgement end at the window's bounds.
  Micros find_longest_gap(const std::string& site, Window window) const;

 private:
  std::map<std::string, std::vector<bool>> sites_;
};

}  // namespace quorate::bench
