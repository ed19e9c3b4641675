// Reads of whole pages from a direct-I/O file. They verify no page.
#pragma once

#include "storage/checkpoint/page_writer.h"

namespace quorate::storage {

// Like File::read_at, but a page with a bad sector reads as zeros, which fail its checksum.
size_t read_tolerating_bad_sectors(File& file, uint64_t offset, std::span<char> buffer);

struct PageRead {
  uint32_t position = 0;  // In pages from the start of the file.
  PageSpan output;
};

// Pages with nearby positions share one read. A page past the end of the file reads as zeros.
void read_scattered_pages(File& file, std::vector<PageRead> reads);

}  // namespace quorate::storage
