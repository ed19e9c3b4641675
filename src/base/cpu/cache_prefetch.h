// Hints that load memory into the CPU's cache. They accept any address.
#pragma once

#include <cstddef>

namespace quorate {

constexpr size_t kPrefetchedLineBytes = 64;

// GCC considers __builtin_prefetch free of side effects, and deletes the calls of a function that does
// nothing else. The empty asm statement prevents that. See journal/peak.md.
template <int is_write = 0, int locality = 3>
[[gnu::always_inline]] inline void prefetch_line(const void* address) {
  __builtin_prefetch(address, is_write, locality);
  asm volatile("");
}

// Also takes the cache line away from other cores. Without -mprfchw, __builtin_prefetch only reads it.
inline void prefetch_for_write(const void* address) {
#ifdef __x86_64__
  asm("prefetchw %a0" : : "p"(address));
#else
  prefetch_line</*is_write=*/1>(address);
#endif
}

// For a large block that is needed only briefly. It then does not displace the second-level cache.
template <size_t byte_count>
void prefetch_transient_block(const void* address) {
#pragma GCC unroll 64
  for (size_t offset = 0; offset < byte_count; offset += kPrefetchedLineBytes)
    prefetch_line</*is_write=*/0, /*locality=*/0>(static_cast<const char*>(address) + offset);
}

inline void prefetch_bytes(const void* address, size_t byte_count) {
  const auto* const bytes = static_cast<const char*>(address);
  for (size_t offset = 0; offset < byte_count; offset += kPrefetchedLineBytes) prefetch_line(bytes + offset);
  prefetch_line(bytes + byte_count - 1);
}

}  // namespace quorate
