// Whether the process's resident size is so close to memory_limit that large requests must be refused.
// All functions are thread-safe.
#pragma once

#include <cstddef>

namespace quorate {

// Costs a system call.
size_t read_resident_bytes();

// Memory is exhausted above this resident size. Until the first call it never is.
void set_max_resident_bytes(size_t byte_count);

// Measures now. Large requests call it as they grow, so they stop even while no other thread gets to run.
bool check_memory_exhausted();

// The answer of the last measurement.
bool is_memory_exhausted();

}  // namespace quorate
