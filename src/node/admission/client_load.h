#pragma once

#include "base/types.h"

namespace quorate::node {

// What admission needs to know of a connection.
struct ClientLoad {
  static constexpr Duration kMaxInputDelay = std::chrono::seconds(1);

  size_t write_count = 0;   // Its earlier writes that have no outcome yet.
  bool is_overdue = false;  // Admission has delayed its next command by more than kMaxInputDelay.
};

// What would happen to a connection's next write.
enum class AdmissionVerdict : uint8_t {
  kAdmit,
  kPause,  // The connection should read no further command until one of its writes has an outcome.
  kRefuse,
};

}  // namespace quorate::node
