#pragma once

#include <cstdint>

namespace quorate {

// Returns how often this thread has called a correctly rounded function of portable_math.h.
uint64_t get_rounded_call_count();

}  // namespace quorate
