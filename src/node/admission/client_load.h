#pragma once

#include "base/types.h"

namespace quorate::node {

// What admission needs to know of a connection.
struct ClientLoad {
  static constexpr Duration kMaxInputDelay = std::chrono::seconds(1);

  size_t write_count = 0;   // Its earlier writes that have no outcome yet.
  bool is_overdue = false;  // Admission has delayed its next command by more than kMaxInputDelay.
};

}  // namespace quorate::node
