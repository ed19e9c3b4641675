#include "storage/checkpoint/page_reads.h"

#include <algorithm>

#include "base/error.h"
#include "storage/pages/page_format.h"

namespace quorate::storage {
namespace {

// Reading this many unneeded pages takes less time than another read.
constexpr uint32_t kMaxReadGapPageCount = 16;

}  // namespace

size_t read_tolerating_bad_sectors(File& file, uint64_t offset, std::span<char> buffer) {
  try {
    return file.read_at(offset, buffer);
  } catch (const CorruptionError&) {
    std::ranges::fill(buffer, 0);
  }
  if (buffer.size() > kPageBytes) {
    for (size_t done = 0; done < buffer.size(); done += kPageBytes)
      read_tolerating_bad_sectors(file, offset + done, buffer.subspan(done, kPageBytes));
  }
  return buffer.size();
}

void read_scattered_pages(File& file, std::vector<PageRead> reads) {
  std::ranges::sort(reads, {}, &PageRead::position);
  const auto is_gap = [](const PageRead& left, const PageRead& right) {
    return right.position - left.position > kMaxReadGapPageCount;
  };
  for (auto first = reads.begin(); first != reads.end();) {
    const auto last = std::min(std::adjacent_find(first, reads.end(), is_gap), reads.end() - 1);
    const uint32_t first_position = first->position;
    const uint64_t offset = uint64_t{first_position} * kPageBytes;
    if (first == last) {
      if (file.read_at(offset, first->output) != kPageBytes) std::ranges::fill(first->output, 0);
      ++first;
      continue;
    }
    std::vector<AlignedPage> pages(last->position - first_position + 1);
    read_tolerating_bad_sectors(file, offset, get_bytes(pages));
    for (; first <= last; ++first) copy_page(pages[first->position - first_position].bytes, first->output);
  }
}

}  // namespace quorate::storage
