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

using Chunks = std::array<char*, kChunkCount>;

// Frees the result of malloc, and returns the start of its first kernel page. jemalloc adds a random offset.
char* release_chunk(void* allocation) {
  char* const chunk =
      static_cast<char*>(allocation) - reinterpret_cast<uintptr_t>(allocation) % kKernelPageBytes;
  std::free(allocation);
  return chunk;
}

// The allocator prefers resident memory, so the chunks are mostly those of the previous call. They are freed
// at once, so that other threads can have them. They are not aligned: jemalloc can miss free aligned memory,
// and every refill then grows the heap.
Chunks find_free_chunks(size_t chunk_bytes) {
  Chunks chunks;
  for (char*& chunk : chunks) chunk = static_cast<char*>(std::malloc(chunk_bytes));
  for (char*& chunk : chunks) chunk = release_chunk(chunk);
  return chunks;
}

// Changes no contents, so other threads may be using the memory.
void populate_chunk(char* chunk, size_t chunk_bytes) {
  for (size_t offset = 0; offset < chunk_bytes; offset += kPopulatedBytes)
    madvise(chunk + offset, std::min(kPopulatedBytes, chunk_bytes - offset), MADV_POPULATE_WRITE);
}

}  // namespace

HeapReserve::HeapReserve(Options options)
    : options_(std::move(options)), thread_(start_thread("heap_reserve", [this] { run_loop(); })) {}

void HeapReserve::run_loop() {
  if (mallctl == nullptr) return;  // Other allocators unmap the chunks, and stall all threads for it.
  // A huge page takes up to 20 ms in a virtual machine, in which the kernel may not switch threads. A thread
  // that this one had preempted would keep its locks, or the next entry to install, as long.
  disable_wakeup_preemption();
  const size_t chunk_bytes = options_.reserve_bytes / kChunkCount;
  char* next_expected = release_chunk(std::malloc(options_.expected_bytes));
  size_t expected_bytes = next_expected == nullptr ? 0 : options_.expected_bytes;
  Chunks chunks{};
  for (Duration interval = kRefillInterval; wakeup_.wait(interval);) {
    const Chunks earlier_chunks =
        std::exchange(chunks, is_paused_ ? Chunks() : find_free_chunks(chunk_bytes));
    interval = chunks == earlier_chunks ? kIdleRefillInterval : kRefillInterval;
    if (is_paused_) {
      expected_bytes = 0;
      continue;
    }
    if (chunks != earlier_chunks) {
      for (char* chunk : chunks) populate_chunk(chunk, chunk_bytes);
    }
    if (expected_bytes == 0 || options_.is_loaded()) continue;
    const size_t byte_count = std::min(expected_bytes, chunk_bytes);
    populate_chunk(std::exchange(next_expected, next_expected + byte_count), byte_count);
    expected_bytes -= byte_count;
    interval = {};
  }
}

HeapReserve::~HeapReserve() {
  wakeup_.close();
}

}  // namespace quorate
