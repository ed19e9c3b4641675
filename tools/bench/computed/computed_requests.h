// Computed request IDs have the generations, filters and index pages of stored ones, so a new ID costs as
// much memory, CPU time and I/O. They have only hashes: no key finds them, and their record files are empty.
#pragma once

#include "tools/bench/computed/computed_file.h"

namespace quorate::bench {

// Adds that many to the closed record store in `directory`.
void add_computed_requests(const std::filesystem::path& directory, uint64_t request_id_count);

// The result can only be read.
std::unique_ptr<File> open_computed_requests(std::unique_ptr<File> real_file,
                                             const ComputedRequests& requests, uint64_t slot_count);

}  // namespace quorate::bench
