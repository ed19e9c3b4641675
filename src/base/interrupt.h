#pragma once

#include <atomic>
#include <memory>

#include "base/types.h"

namespace quorate {

// Stops a wait or a local statement with 57014.
struct Interrupt {
  TimePoint deadline = TimePoint::max();
  std::shared_ptr<const std::atomic<bool>> is_cancelled;  // May be null.
};

}  // namespace quorate
