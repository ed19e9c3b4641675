#pragma once

#include <rocksdb/memtablerep.h>

#include <memory>

namespace quorate::storage {

// Returns memtables for random keys that are looked up but seldom scanned. An insert or lookup is one
// hash probe, where a skip list misses the CPU cache at most levels. Keys are sorted once for the flush,
// and again for every scan before it. See journal/record-store.md.
std::shared_ptr<rocksdb::MemTableRepFactory> make_hashed_memtable_factory(size_t memtable_bytes);

}  // namespace quorate::storage
