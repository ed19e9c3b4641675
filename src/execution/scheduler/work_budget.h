// The one threshold between short and long tasks. A long task needs a permit, is validated exactly, reserves
// what it read after its first conflict, and is announced to followers.
#pragma once

#include "base/types.h"

namespace quorate::execution {

constexpr Duration kWorkBudget = std::chrono::milliseconds(3);

// What an attempt has done. It has no elapsed time, which would make the short tasks of an overloaded machine
// long.
struct WorkDone {
  static constexpr size_t kInterruptChecksPerBudget = 8;
  static constexpr size_t kResourcesPerBudget = 512;

  size_t interrupt_check_count = 0;
  size_t resource_count = 0;  // Read or written.
  // For work without an interrupt check, such as one call of a function, or a compilation.
  bool has_used_long_cpu_time = false;

  bool exceeds_budget() const {
    return has_used_long_cpu_time || interrupt_check_count >= kInterruptChecksPerBudget ||
           resource_count >= kResourcesPerBudget;
  }
};

}  // namespace quorate::execution
