// The parts of SQLite's file format that the page store interprets, and the trailer that it keeps in
// each page's reserved bytes. docs/formats.md describes both.
#pragma once

#include <optional>

#include "storage/pages/page.h"

namespace quorate::storage {

constexpr PageNumber kHeaderPage = 1;
// Holds the byte range that SQLite uses for file locks, and is neither used nor free.
constexpr PageNumber kLockBytePage = (1U << 30) / kPageBytes + 1;
// Pages above kMaxPageCount exist only in the overlays of local transactions.
constexpr PageNumber kMaxOverlayPageCount = 1U << 24;
constexpr PageNumber kMaxPageCount = kClaimedPageCount - kMaxOverlayPageCount;

constexpr size_t kTrailerBytes = 16;
// SQLite leaves the last six entries of a trunk page unused.
constexpr size_t kMaxTrunkLeafCount = (kPageBytes - kTrailerBytes) / 4 - 8;

constexpr uint64_t get_page_offset(PageNumber number) {
  return uint64_t{number - 1} * kPageBytes;
}

// The fields of page 1 that are private to each transaction and to each checkpoint.
struct HeaderFields {
  uint32_t change_counter = 0;
  PageNumber page_count = 0;
  PageNumber first_trunk = 0;
  uint32_t free_page_count = 0;
};

// Makes page 1 of a database without tables.
void format_header_page(PageSpan page);
void set_header_fields(PageSpan page, const HeaderFields& fields);
PageNumber get_first_trunk(ConstPageSpan header_page);
// Compares two versions of page 1, ignoring HeaderFields, SQLite's version number and the trailer.
bool are_header_pages_equivalent(ConstPageSpan left, ConstPageSpan right);

void format_trunk_page(PageSpan page, PageNumber next_trunk, std::span<const PageNumber> leaves);
// Appends the trunk's leaves to `leaves`, and returns the next trunk.
PageNumber parse_trunk_page(ConstPageSpan page, std::vector<PageNumber>& leaves);

// Omits the bytes that are private to a node: the trailer, and the fields of page 1 that
// are_header_pages_equivalent ignores.
uint64_t hash_page(PageNumber number, ConstPageSpan page);
// Covers the written pages and the numbers of the freed ones, in any order.
uint64_t hash_page_changes(const PageChanges& changes);

struct PageTrailer {
  PageNumber number = 0;
  uint32_t checkpoint_number = 0;  // Of the checkpoint that wrote the page.
};

// Writes `trailer` and a checksum of the whole page.
void seal_page(PageSpan page, PageTrailer trailer);
// Returns nullopt on a checksum mismatch.
std::optional<PageTrailer> verify_page(ConstPageSpan page);

}  // namespace quorate::storage
