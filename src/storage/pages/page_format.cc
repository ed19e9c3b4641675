#include "storage/pages/page_format.h"

#include <xxhash.h>
#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // Makes XXH3 use the CPU's widest vectors.
#endif

#include <algorithm>
#include <boost/endian/conversion.hpp>
#include <cstring>
#include <string_view>

#include "base/check.h"

namespace quorate::storage {
namespace {

constexpr size_t kChangeCounterOffset = 24;
constexpr size_t kPageCountOffset = 28;
constexpr size_t kFirstTrunkOffset = 32;
constexpr size_t kFreePageCountOffset = 36;
constexpr size_t kSchemaCookieOffset = 40;
constexpr size_t kSchemaFormatOffset = 44;
constexpr size_t kTextEncodingOffset = 56;
constexpr size_t kVersionValidForOffset = 92;
constexpr size_t kSchemaRootOffset = 100;

constexpr size_t kTrunkLeafCountOffset = 4;
constexpr size_t kTrunkLeavesOffset = 8;

constexpr size_t kTrailerOffset = kPageBytes - kTrailerBytes;
constexpr size_t kCheckpointNumberOffset = kTrailerOffset + 4;
constexpr size_t kChecksumOffset = kTrailerOffset + 8;

template <typename Integer = uint32_t>
Integer load_integer(ConstPageSpan page, size_t offset) {
  Integer value = 0;
  std::memcpy(&value, &page[offset], sizeof value);
  return boost::endian::big_to_native(value);
}

template <typename Integer = uint32_t>
void store_integer(PageSpan page, size_t offset, std::type_identity_t<Integer> value) {
  boost::endian::native_to_big_inplace(value);
  std::memcpy(&page[offset], &value, sizeof value);
}

uint64_t compute_checksum(ConstPageSpan page) {
  return XXH3_64bits(page.data(), kChecksumOffset);
}

uint64_t hash_numbered_page(PageNumber number, uint64_t content_hash) {
  return XXH3_64bits_withSeed(&content_hash, sizeof content_hash, number);
}

uint64_t hash_header_page(ConstPageSpan original) {
  PageBytes page;
  std::ranges::copy(original, page.begin());
  std::fill(&page[kChangeCounterOffset], &page[kSchemaCookieOffset], 0);
  std::fill(&page[kVersionValidForOffset], &page[kSchemaRootOffset], 0);
  return XXH3_64bits(page.data(), kTrailerOffset);
}

}  // namespace

void format_header_page(PageSpan page) {
  constexpr std::string_view kMagic = "SQLite format 3";
  // Page size, rollback-journal write and read versions, reserved bytes, and the fixed payload fractions.
  constexpr std::array<char, 8> kLayout = {kPageBytes >> 8, 0, 1, 1, kTrailerBytes, 64, 32, 32};
  constexpr uint32_t kSchemaFormat = 4;
  constexpr uint32_t kUtf8 = 1;
  constexpr char kTableLeafType = 0x0d;
  constexpr size_t kCellContentStartOffset = kSchemaRootOffset + 5;

  std::ranges::fill(page, 0);
  std::ranges::copy(kMagic, page.begin());
  std::ranges::copy(kLayout, page.begin() + kMagic.size() + 1);
  store_integer(page, kSchemaFormatOffset, kSchemaFormat);
  store_integer(page, kTextEncodingOffset, kUtf8);
  page[kSchemaRootOffset] = kTableLeafType;
  store_integer<uint16_t>(page, kCellContentStartOffset, kTrailerOffset);
}

void set_header_fields(PageSpan page, const HeaderFields& fields) {
  store_integer(page, kChangeCounterOffset, fields.change_counter);
  store_integer(page, kVersionValidForOffset, fields.change_counter);
  store_integer(page, kPageCountOffset, fields.page_count);
  store_integer(page, kFirstTrunkOffset, fields.first_trunk);
  store_integer(page, kFreePageCountOffset, fields.free_page_count);
}

PageNumber get_first_trunk(ConstPageSpan header_page) {
  return load_integer(header_page, kFirstTrunkOffset);
}

bool are_header_pages_equivalent(ConstPageSpan left, ConstPageSpan right) {
  const auto is_equal = [&](size_t begin, size_t end) {
    return std::memcmp(&left[begin], &right[begin], end - begin) == 0;
  };
  return is_equal(0, kChangeCounterOffset) && is_equal(kSchemaCookieOffset, kVersionValidForOffset) &&
         is_equal(kSchemaRootOffset, kTrailerOffset);
}

void format_trunk_page(PageSpan page, PageNumber next_trunk, std::span<const PageNumber> leaves) {
  QUORATE_CHECK(leaves.size() <= kMaxTrunkLeafCount);
  std::ranges::fill(page, 0);
  store_integer(page, 0, next_trunk);
  store_integer(page, kTrunkLeafCountOffset, leaves.size());
  for (size_t index = 0; index < leaves.size(); ++index) {
    store_integer(page, kTrunkLeavesOffset + index * sizeof(PageNumber), leaves[index]);
  }
}

PageNumber parse_trunk_page(ConstPageSpan page, std::vector<PageNumber>& leaves) {
  const size_t leaf_count = load_integer(page, kTrunkLeafCountOffset);
  QUORATE_CHECK(leaf_count <= kMaxTrunkLeafCount);
  for (size_t index = 0; index < leaf_count; ++index) {
    leaves.push_back(load_integer(page, kTrunkLeavesOffset + index * sizeof(PageNumber)));
  }
  return load_integer(page, 0);
}

uint64_t hash_page(PageNumber number, ConstPageSpan page) {
  return hash_numbered_page(
      number, number == kHeaderPage ? hash_header_page(page) : XXH3_64bits(page.data(), kTrailerOffset));
}

uint64_t hash_page_changes(const PageChanges& changes) {
  uint64_t sum = 0;
  for (const PageWrite& write : changes.written) sum += hash_page(write.number, *write.contents);
  for (const PageNumber number : changes.freed) sum += hash_numbered_page(number, 0);
  return sum;
}

void seal_page(PageSpan page, PageTrailer trailer) {
  store_integer(page, kTrailerOffset, trailer.number);
  store_integer(page, kCheckpointNumberOffset, trailer.checkpoint_number);
  store_integer<uint64_t>(page, kChecksumOffset, compute_checksum(page));
}

std::optional<PageTrailer> verify_page(ConstPageSpan page) {
  if (load_integer<uint64_t>(page, kChecksumOffset) != compute_checksum(page)) return std::nullopt;
  return PageTrailer{load_integer(page, kTrailerOffset), load_integer(page, kCheckpointNumberOffset)};
}

}  // namespace quorate::storage
