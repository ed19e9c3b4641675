#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <limits>

#include "base/error.h"
#include "base/priority.h"
#include "node/admission/write_window.h"

namespace quorate::node {

// Decides whether a client may have another write outstanding. Each priority has its own WriteWindow.
//
// admit_write runs on the client's thread, so a flood of refused writes costs the network thread and the
// master nothing. The other methods run on the network thread.
class Admission {
 public:
  // Returns 53000, or nullopt after counting the write as outstanding. `connection_write_count` is the
  // number of writes that its connection has outstanding. Thread-safe.
  std::optional<Error> admit_write(Priority priority, size_t connection_write_count);
  // Call once for each admitted write, whatever its outcome.
  void release_write(Priority priority) { --get_class(priority).outstanding_count; }

  void record_commit(Priority priority, TimePoint submitted_at, Index index, TimePoint now);
  // A client has resent a write that is still outstanding.
  void record_retry(Priority priority, TimePoint now);
  // An upper estimate of a write's latency when no queue delays it.
  void set_latency_floor(Duration floor) { latency_floor_ = floor; }
  // The nodes that are each due an equal share of the log.
  void set_origin_count(size_t count) { origin_count_ = std::max<size_t>(count, 1); }
  // The number of connections that have outstanding writes, the first of which had `priority`.
  void set_busy_connection_count(Priority priority, size_t count) {
    get_class(priority).busy_connection_count = count;
  }
  // Call every few milliseconds while there is a master.
  void check_backlogs(TimePoint now);
  void restart_measurement(TimePoint now);
  void update_metrics() const;

 private:
  static constexpr size_t kNoWindow = std::numeric_limits<size_t>::max();

  struct PriorityClass {
    // Of `window`, for the clients' threads.
    std::atomic<size_t> window_size = kNoWindow;
    std::atomic<Duration> retry_delay{};

    std::atomic<size_t> outstanding_count = 0;
    std::atomic<size_t> busy_connection_count = 0;
    std::atomic<uint64_t> refusal_count = 0;

    alignas(64) WriteWindow window;

    void publish_window() {
      window_size = window.get_size().value_or(kNoWindow);
      retry_delay = window.get_retry_delay();
    }
  };

  PriorityClass& get_class(Priority priority) { return classes_[static_cast<size_t>(priority)]; }
  bool has_room(const PriorityClass& target, size_t connection_write_count) const;
  bool has_contending_connections() const;

  std::array<PriorityClass, kPriorityCount> classes_;
  // Several connections have had outstanding writes recently. In a storm their count can be low for a moment,
  // while clients reconnect.
  std::atomic<bool> is_contended_ = false;
  TimePoint contended_until_;
  Duration latency_floor_{};
  size_t origin_count_ = 1;
};

// Counts a refusal, and returns 53000 with a retry_after_ms of one to three times `retry_delay`. Thread-safe.
Error make_busy_error(Duration retry_delay);

}  // namespace quorate::node
