#include "base/cpu/interrupts.h"

#include <algorithm>
#include <fstream>
#include <functional>
#include <map>
#include <sstream>

namespace quorate {

std::vector<int> sort_by_interrupts(std::vector<int> cpu_numbers, std::istream& interrupts) {
  std::string line;
  std::getline(interrupts, line);
  std::istringstream header(line);
  std::vector<int> column_cpu_numbers;
  for (int number = 0; header.ignore(std::ssize(line), 'U') >> number;) column_cpu_numbers.push_back(number);

  std::map<int, uint64_t> counts;
  uint64_t total_count = 0;
  while (std::getline(interrupts, line)) {
    std::istringstream fields(line);
    int interrupt_number = 0;
    if (!(fields >> interrupt_number).ignore()) continue;  // Timers and the like have names.
    for (const int cpu_number : column_cpu_numbers) {
      uint64_t count = 0;
      fields >> count;
      counts[cpu_number] += count;
      total_count += count;
    }
  }
  std::ranges::sort(cpu_numbers, std::greater(), [&](int number) {
    const bool is_busy = counts[number] * column_cpu_numbers.size() > 2 * total_count;
    return std::pair(is_busy ? counts[number] : 0, -number);
  });
  return cpu_numbers;
}

std::vector<int> sort_by_interrupts(std::vector<int> cpu_numbers) {
  std::ifstream file("/proc/interrupts");
  return sort_by_interrupts(std::move(cpu_numbers), file);
}

}  // namespace quorate
