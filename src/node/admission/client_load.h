#pragma once

#include <atomic>
#include <memory>

#include "base/types.h"

namespace quorate::node {

// What admission needs to know of a connection.
struct ClientLoad {
  static constexpr Duration kMaxInputDelay = std::chrono::seconds(1);

  size_t write_count = 0;          // Its earlier writes that have no outcome yet.
  bool is_overdue = false;         // Admission has delayed its next command by more than kMaxInputDelay.
  bool is_admitted_block = false;  // Its next write commits a block that has been admitted.
};

// What would happen to a connection's next write.
enum class AdmissionVerdict : uint8_t {
  kAdmit,
  kPause,  // The connection should read no further command until one of its writes has an outcome.
  kRefuse,
};

// Counts a block that waits for its snapshot, until it is destroyed.
struct BlockTicketDeleter {
  void operator()(std::atomic<size_t>* count) const { --*count; }
};
using BlockTicket = std::unique_ptr<std::atomic<size_t>, BlockTicketDeleter>;

}  // namespace quorate::node
