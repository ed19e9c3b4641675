#pragma once

#include "base/file.h"

namespace quorate::storage {

// Like File::read_at, but fills each unreadable block of kDirectIoAlignment bytes with 0xff, which fails any
// checksum. `offset` must be a multiple of that size.
size_t read_around_bad_sectors(File& file, uint64_t offset, std::span<char> buffer);

}  // namespace quorate::storage
