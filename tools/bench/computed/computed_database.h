// The real file of a computed database has the description, the pages before the computed ones, the slot map,
// the slots, and then the pages after the computed ones. A computed page takes the next slot when it is first
// written. The map lists the page of each slot, so a restart finds them.
//
// An overflow file on another file system, such as tmpfs, can hold further slots. Each read or write of one
// also reads or writes a *scratch slot* of the real file, so that the disk's load stays the same.
#pragma once

#include "tools/bench/computed/computed_file.h"

namespace quorate::bench {

// Moves the pages of `file`, and writes an empty slot map. Returns the offset of the slots.
uint64_t format_computed_database(File& file, const ComputedDatabase& database, uint64_t slot_count);

std::unique_ptr<File> open_computed_database(std::unique_ptr<File> real_file,
                                             const ComputedDatabase& database, uint64_t slot_count);

}  // namespace quorate::bench
