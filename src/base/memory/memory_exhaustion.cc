#include "base/memory/memory_exhaustion.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <cstring>

#include "base/check.h"

namespace quorate {
namespace {

constinit std::atomic<size_t> max_resident_bytes = SIZE_MAX;
constinit std::atomic<bool> is_exhausted = false;

}  // namespace

size_t read_resident_bytes() {
  // Stays open, so that it still works when clients have used up the descriptors.
  static const int kDescriptor = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  std::array<char, 128> text{};
  QUORATE_CHECK(pread(kDescriptor, text.data(), text.size() - 1, 0) > 0);
  // The second field counts the resident pages.
  return std::strtoull(std::strchr(text.data(), ' '), nullptr, 10) * getpagesize();
}

void set_max_resident_bytes(size_t byte_count) {
  max_resident_bytes = byte_count;
}

bool check_memory_exhausted() {
  const bool is_exhausted_now = read_resident_bytes() > max_resident_bytes;
  // An unconditional store would take the cache line from the readers.
  if (is_exhausted != is_exhausted_now) is_exhausted = is_exhausted_now;
  return is_exhausted_now;
}

bool is_memory_exhausted() {
  return is_exhausted;
}

}  // namespace quorate
