#pragma once

#include <utility>

#include "base/error.h"

namespace quorate::sql {

// An error that another node may not meet, such as a timeout. Inside the executor it has its own type,
// so that no handler of SqlException can make it a command's result.
struct NondeterministicError {
  Error error;
};

// Calls `function`, which belongs to the Environment or the PageTransaction.
template <typename Function>
decltype(auto) call_external(Function&& function) {
  try {
    return std::forward<Function>(function)();
  } catch (const SqlException& exception) {
    throw NondeterministicError{exception.get_error()};
  }
}

}  // namespace quorate::sql
