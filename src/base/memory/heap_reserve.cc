#include "base/memory/heap_reserve.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <utility>

#include "base/cpu/cpu_assignment.h"
#include "base/memory/mallctl.h"
#include "base/thread.h"

namespace quorate {
namespace {

// Few and large, so that the reserve also serves allocations of several megabytes, and is seldom all taken.
constexpr size_t kChunkCount = 4;
constexpr size_t kPopulatedBytes =
    2 * kMiB;  // A call holds the process's memory map, so it takes one huge page.
constexpr uintptr_t kKernelPageBytes = 4096;
constexpr Duration kRefillInterval = std::chrono::milliseconds(20);
constexpr Duration kIdleRefillInterval = std::chrono::milliseconds(100);

using Chunks = std::array<void*, kChunkCount>;

// The allocator prefers resident memory, so the chunks are mostly those of the previous call. They are freed
// at once, so that other threads can have them. They are not aligned: jemalloc can miss free aligned memory,
// and every refill then grows the heap.
Chunks find_free_chunks(size_t chunk_bytes) {
  Chunks chunks;
  for (void*& chunk : chunks) chunk = std::malloc(chunk_bytes);
  for (void*& chunk : chunks) {
    const uintptr_t random_offset = reinterpret_cast<uintptr_t>(chunk) % kKernelPageBytes;  // Of jemalloc.
    std::free(std::exchange(chunk, static_cast<char*>(chunk) - random_offset));
  }
  return chunks;
}

// Changes no contents, so other threads may be using the memory.
void populate_chunk(void* chunk, size_t chunk_bytes) {
  char* const begin = static_cast<char*>(chunk);
  for (size_t offset = 0; offset < chunk_bytes; offset += kPopulatedBytes)
    madvise(begin + offset, std::min(kPopulatedBytes, chunk_bytes - offset), MADV_POPULATE_WRITE);
}

}  // namespace

HeapReserve::HeapReserve(size_t reserve_bytes)
    : thread_(start_thread("heap_reserve", [this, chunk_bytes = reserve_bytes / kChunkCount] {
        if (mallctl == nullptr) return;  // Other allocators unmap the chunks, and stall all threads for it.
        // A huge page takes up to 20 ms in a virtual machine, in which the kernel may not switch threads. A
        // thread that this one had preempted would keep its locks, or the next entry to install, as long.
        disable_wakeup_preemption();
        Chunks chunks{};
        for (bool is_idle = false; wakeup_.wait(is_idle ? kIdleRefillInterval : kRefillInterval);) {
          const Chunks earlier_chunks =
              std::exchange(chunks, is_paused_ ? Chunks() : find_free_chunks(chunk_bytes));
          is_idle = chunks == earlier_chunks;
          if (is_idle || is_paused_) continue;
          for (void* chunk : chunks) populate_chunk(chunk, chunk_bytes);
        }
      })) {}

HeapReserve::~HeapReserve() {
  wakeup_.close();
}

}  // namespace quorate
