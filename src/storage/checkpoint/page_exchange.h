// Lets replicas with one layout use each other's stored pages, although their checkpoints are at different
// indexes. A page is the same in two checkpoints if both use it, and the later one's summaries show no write
// in between.
#pragma once

#include "storage/checkpoint/database_file.h"

namespace quorate::storage {

// Stands for a page that is damaged or not in use. It matches no other hash.
constexpr uint64_t kUnknownPageHash = 0;

// Damage tends to cover neighboring pages, so the report of one stands for an aligned range of this many.
constexpr PageNumber kRepairedRangePageCount = 256;

// Can be encoded with base/codec.h.
struct DonatedPages {
  CheckpointMetadata checkpoint;
  std::string pages;  // As they are at `checkpoint`. Each carries its page number and checksum.
};

// Returns those of `numbers` that are known to have had their stored contents since `earlier`.
std::vector<PageNumber> find_unchanged_pages(const DatabaseFile& file, const CheckpointMetadata& earlier,
                                             std::vector<PageNumber> numbers);

// Returns the intact pages among `numbers` that may be the same at `requested`. They are, unless the result's
// checkpoint is the earlier one. Then the owner of `requested` must still call find_unchanged_pages. Reports
// the damage that it finds.
DonatedPages donate_pages(DatabaseFile& file, const CheckpointMetadata& requested,
                          std::vector<PageNumber> numbers);

// Returns the bytes of each of `numbers`, even if they fail their checksum: none for a page that is not in
// use, and zeros for an unreadable one.
std::vector<std::string> read_unchecked_pages(DatabaseFile& file, std::span<const PageNumber> numbers);

// Returns `candidate` with the trailer of `damaged_page`, if that trailer's checksum proves that these are
// the contents which page `number` has at `checkpoint`. That needs neither summaries nor a common layout.
std::optional<AlignedPage> match_damaged_page(const DatabaseFile::Checkpoint& checkpoint, PageNumber number,
                                              ConstPageSpan damaged_page, ConstPageSpan candidate);

// Appends a placeholder for each of `numbers` that is a trunk page of `layout`. Restoring it formats the
// page.
void append_trunk_pages(const FileLayout& layout, std::span<const PageNumber> numbers,
                        std::vector<AlignedPage>& pages);

// Returns those of `numbers` that have contents in the last checkpoint, and cannot be read.
PageSet find_damaged_pages(DatabaseFile& file, const PageSet& numbers);

// Returns hash_page of each page of `range` at the last checkpoint. A page that a running checkpoint has
// written gets kUnknownPageHash too. Reports the damage that it finds.
std::vector<uint64_t> hash_stored_pages(DatabaseFile& file, PageRange range);

}  // namespace quorate::storage
