#pragma once

#include <istream>
#include <vector>

namespace quorate {

// Returns `cpu_numbers` with those in front that handle over twice the mean number of device interrupts, and
// otherwise in ascending order. A disk with one queue interrupts a single CPU, and the kernel completes its
// requests there. `interrupts` has the format of /proc/interrupts.
std::vector<int> sort_by_interrupts(std::vector<int> cpu_numbers, std::istream& interrupts);
std::vector<int> sort_by_interrupts(std::vector<int> cpu_numbers);

}  // namespace quorate
