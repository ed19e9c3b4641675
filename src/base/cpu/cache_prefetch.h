// Hints that load memory into the CPU's cache. They accept any address.
#pragma once

#include <cstddef>

namespace quorate {

constexpr size_t kPrefetchedLineBytes = 64;

// Also takes the cache line away from other cores. Without -mprfchw, __builtin_prefetch only reads it.
inline void prefetch_for_write(const void* address) {
#ifdef __x86_64__
  asm("prefetchw %a0" : : "p"(address));
#else
  __builtin_prefetch(address, /*rw=*/1);
#endif
}

// For a large block that is needed only briefly. It then does not displace the second-level cache.
template <size_t byte_count>
void prefetch_transient_block(const void* address) {
#pragma GCC unroll 64
  for (size_t offset = 0; offset < byte_count; offset += kPrefetchedLineBytes)
    __builtin_prefetch(static_cast<const char*>(address) + offset, /*rw=*/0, /*locality=*/0);
}

inline void prefetch_bytes(const void* address, size_t byte_count) {
  const auto* const bytes = static_cast<const char*>(address);
  for (size_t offset = 0; offset < byte_count; offset += kPrefetchedLineBytes)
    __builtin_prefetch(bytes + offset);
  __builtin_prefetch(bytes + byte_count - 1);
}

}  // namespace quorate
