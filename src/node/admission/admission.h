#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <limits>

#include "base/error.h"
#include "node/admission/client_load.h"
#include "node/admission/overload_controller.h"

namespace quorate::node {

// Decides whether a client may have another write outstanding. Each priority has its own OverloadController.
//
// The thread-safe methods run on the client's thread, so a flood costs the network thread and the master
// nothing. The others run on the network thread.
class Admission {
 public:
  // Both are thread-safe.
  AdmissionVerdict check_write(Priority priority, const ClientLoad& client) const;
  Error refuse_write(Priority priority);
  // Returns 53000, or nullopt after counting the write as outstanding. Thread-safe.
  std::optional<Error> admit_write(Priority priority, const ClientLoad& client);
  // For the first write of an interactive block, whose commit only the limit on memory can then refuse. So an
  // overloaded node finishes the blocks that have begun. Returns null if the block must wait. Thread-safe.
  BlockTicket try_admit_block(Priority priority);
  // Call once for each admitted write, whatever its outcome.
  void release_write(Priority priority) { --get_class(priority).outstanding_count; }

  // An admitted write that waits for a large COPY counts only against the limit on memory. Call it with false
  // before release_write.
  void set_write_waiting(Priority priority, bool is_waiting) {
    PriorityClass& target = get_class(priority);
    ++(is_waiting ? target.waiting_count : target.outstanding_count);
    --(is_waiting ? target.outstanding_count : target.waiting_count);
  }

  void record_commit(Priority priority, const OverloadController::Completion& completion) {
    get_class(priority).controller.record_completion(completion);
  }
  void record_retry(Priority priority) { get_class(priority).controller.record_retry(); }
  // The number of connections that have outstanding writes, the first of which had `priority`.
  void set_busy_connection_count(Priority priority, size_t count) {
    get_class(priority).busy_connection_count = count;
  }
  void set_origin_count(size_t count) { origin_count_ = std::max<size_t>(count, 1); }
  void set_any_node_refusing(bool is_refusing) { is_any_node_refusing_ = is_refusing; }
  bool is_refusing() const {
    return std::ranges::any_of(classes_, [](const PriorityClass& target) { return target.refuses.load(); });
  }
  void set_outstanding_bytes(size_t byte_count);
  // Call about every 10 ms while there is a master.
  void update_limits(TimePoint now);
  void update_metrics() const;

 private:
  static constexpr size_t kNoLimit = std::numeric_limits<size_t>::max();

  struct PriorityClass {
    explicit PriorityClass(Priority priority) : controller(priority) {}

    // Of `controller`, for the clients' threads.
    std::atomic<size_t> max_write_count = kNoLimit;
    std::atomic<bool> refuses = false;
    std::atomic<Duration> retry_delay{};
    std::atomic<size_t> waiting_count = 0;  // `outstanding_count` leaves them out.

    alignas(64) std::atomic<size_t> outstanding_count = 0;
    std::atomic<size_t> starting_block_count = 0;
    std::atomic<size_t> busy_connection_count = 0;
    alignas(64) std::atomic<uint64_t> refusal_count = 0;

    alignas(64) OverloadController controller;
  };

  PriorityClass& get_class(Priority priority) { return classes_[static_cast<size_t>(priority)]; }
  const PriorityClass& get_class(Priority priority) const { return classes_[static_cast<size_t>(priority)]; }
  bool is_within_limit(Priority priority, const ClientLoad& client) const;

  std::array<PriorityClass, kPriorityCount> classes_{
      PriorityClass(Priority::kHigh), PriorityClass(Priority::kNormal), PriorityClass(Priority::kLow)};
  size_t origin_count_ = 1;
  bool is_any_node_refusing_ = false;
  std::atomic<bool> is_contended_ = false;
  std::atomic<bool> is_memory_short_ = false;
};

// Counts a refusal, and returns 53000 with a retry_after_ms of one to three times `retry_delay`. Thread-safe.
Error make_busy_error(Duration retry_delay);

}  // namespace quorate::node
