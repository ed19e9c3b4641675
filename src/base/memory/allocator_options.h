#pragma once

namespace quorate {

// The value of jemalloc's `malloc_conf`. Huge pages save TLB misses, which are slow in a virtual machine.
// With the other options, any allocation can use the memory that HeapReserve keeps resident, and only
// node::MemoryGuard returns memory to the kernel. See journal/memory-stalls.md.
constexpr const char* kAllocatorOptions =
    "thp:always,metadata_thp:auto,narenas:1,bin_shards:1-4096:4,"
    "oversize_threshold:0,lg_extent_max_active_fit:64,dirty_decay_ms:-1";

}  // namespace quorate
