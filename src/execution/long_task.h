#pragma once

#include "execution/recorded_inputs.h"

namespace quorate::execution {

// A task is long once an attempt has made this many interrupt checks, or has read and written this many
// resources. Time alone would also count the short tasks of an overloaded machine.
constexpr int kLongTaskCheckCount = 8;
constexpr size_t kLongTaskResourceCount = 512;

// What the master keeps between the attempts of a long task.
struct LongTask {
  explicit LongTask(ConflictTable& conflicts) : watch(conflicts) {}

  ConflictTable::Watch watch;
  // The rest is set once the task is to be announced.
  ReusableInputs reusable_inputs;
  std::optional<std::string> inputs;  // Of the last attempt.
  Duration execution_time{};          // Of the last attempt.
  TimePoint announced_at;
};

}  // namespace quorate::execution
