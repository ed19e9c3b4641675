#include "base/memory/heap_reserve.h"

#include <sys/mman.h>

#include <cstdlib>
#include <vector>

#include "base/memory/mallctl.h"
#include "base/thread.h"

namespace quorate {
namespace {

constexpr size_t kChunkBytes = 2 * kMiB;  // One huge page.
constexpr uintptr_t kKernelPageBytes = 4096;
constexpr Duration kRefillInterval = std::chrono::milliseconds(20);

// The allocator prefers resident memory, so the chunks are mostly those of the previous call. They are
// freed before the slow step, which changes no contents, so that other threads can have them meanwhile.
// The chunks are not aligned: jemalloc can miss free aligned memory, and every refill then grows the heap.
void refill_reserve(size_t reserve_bytes) {
  std::vector<void*> chunks(reserve_bytes / kChunkBytes);
  for (void*& chunk : chunks) chunk = std::malloc(kChunkBytes);
  for (void* chunk : chunks) std::free(chunk);
  for (void* chunk : chunks) {
    madvise(static_cast<char*>(chunk) - reinterpret_cast<uintptr_t>(chunk) % kKernelPageBytes, kChunkBytes,
            MADV_POPULATE_WRITE);
  }
}

}  // namespace

HeapReserve::HeapReserve(size_t reserve_bytes)
    : thread_(start_thread("heap_reserve", [this, reserve_bytes] {
        if (mallctl == nullptr) return;  // Other allocators unmap the chunks, and stall all threads for it.
        do {
          if (!is_paused_) refill_reserve(reserve_bytes);
        } while (wakeup_.wait(kRefillInterval));
      })) {}

HeapReserve::~HeapReserve() {
  wakeup_.close();
}

}  // namespace quorate
