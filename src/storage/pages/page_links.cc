#include "storage/pages/page_links.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/endian/conversion.hpp>

#include "base/error.h"
#include "storage/pages/page_format.h"

namespace quorate::storage {
namespace {

constexpr size_t kUsableBytes = kPageBytes - kTrailerBytes;
constexpr size_t kFileHeaderBytes = 100;
constexpr size_t kMinLocalBytes = (kUsableBytes - 12) * 32 / 255 - 23;
constexpr size_t kMaxTableLocalBytes = kUsableBytes - 35;
constexpr size_t kMaxIndexLocalBytes = (kUsableBytes - 12) * 64 / 255 - 23;
constexpr uint8_t kTableFlag = 0x01;
constexpr uint8_t kLeafFlag = 0x08;
constexpr uint8_t kInteriorIndexType = 0x02;
constexpr uint8_t kInteriorTableType = 0x05;
constexpr size_t kInteriorHeaderBytes = 12;

class PageParser {
 public:
  PageParser(ConstPageSpan page, PageNumber number) : bytes_(page.data(), kUsableBytes), number_(number) {}

  PageLinks parse_overflow_page() && {
    read_reference(/*is_overflow=*/true);
    links_.contents = bytes_.substr(offset_);
    return std::move(links_);
  }

  PageLinks parse_tree_page() && {
    const size_t header_offset = offset_ = number_ == kHeaderPage ? kFileHeaderBytes : 0;
    const auto type = static_cast<uint8_t>(read_integer(1));
    links_.contents.push_back(static_cast<char>(type));
    const bool is_leaf = (type & kLeafFlag) != 0;
    offset_ = header_offset + 3;
    const size_t cell_count = read_integer(2);
    for (size_t index = 0; index < cell_count; ++index) {
      offset_ = header_offset + (is_leaf ? 8 : 12) + 2 * index;
      offset_ = read_integer(2);
      read_cell(is_leaf, (type & kTableFlag) != 0);
    }
    offset_ = header_offset + 8;
    if (!is_leaf) read_reference(/*is_overflow=*/false);
    return std::move(links_);
  }

 private:
  void read_cell(bool is_leaf, bool is_table) {
    if (!is_leaf) read_reference(/*is_overflow=*/false);
    const size_t begin_offset = offset_;
    const uint64_t payload_bytes = is_table && !is_leaf ? 0 : read_varint();
    if (is_table) read_varint();
    const size_t max_local_bytes = is_table ? kMaxTableLocalBytes : kMaxIndexLocalBytes;
    size_t local_bytes = payload_bytes;
    if (payload_bytes > max_local_bytes) {
      local_bytes = kMinLocalBytes + (payload_bytes - kMinLocalBytes) % (kUsableBytes - 4);
      if (local_bytes > max_local_bytes) local_bytes = kMinLocalBytes;
    }
    read_bytes(local_bytes);
    links_.contents += bytes_.substr(begin_offset, offset_ - begin_offset);
    if (local_bytes < payload_bytes) read_reference(/*is_overflow=*/true);
  }

  void read_reference(bool is_overflow) {
    const size_t offset = offset_;
    const auto number = static_cast<PageNumber>(read_integer(4));
    if (number == 0) return;
    links_.references.push_back({number, is_overflow});
    links_.offsets.push_back(offset);
  }

  uint64_t read_varint() {
    uint64_t value = 0;
    for (int index = 0; index < 8; ++index) {
      const uint64_t byte = read_integer(1);
      value = value << 7 | (byte & 0x7f);
      if (byte < 0x80) return value;
    }
    return value << 8 | read_integer(1);
  }

  uint64_t read_integer(size_t byte_count) {
    uint64_t value = 0;
    for (const char byte : read_bytes(byte_count)) value = value << 8 | static_cast<uint8_t>(byte);
    return value;
  }

  std::string_view read_bytes(size_t byte_count) {
    if (offset_ + byte_count > bytes_.size())
      throw CorruptionError(fmt::format("page {} has a malformed cell at offset {}", number_, offset_));
    offset_ += byte_count;
    return bytes_.substr(offset_ - byte_count, byte_count);
  }

  const std::string_view bytes_;
  const PageNumber number_;
  size_t offset_ = 0;
  PageLinks links_;
};

}  // namespace

PageLinks parse_page_links(ConstPageSpan page, PageReference reference) {
  PageParser parser(page, reference.number);
  return reference.is_overflow ? std::move(parser).parse_overflow_page()
                               : std::move(parser).parse_tree_page();
}

void clear_root_page(PageSpan page) {
  constexpr size_t kContentStartOffset = 5;
  const auto type = static_cast<char>(page[0] | kLeafFlag);
  std::ranges::fill(page, 0);
  page[0] = type;
  boost::endian::store_big_u16(reinterpret_cast<uint8_t*>(&page[kContentStartOffset]), kUsableBytes);
}

size_t count_child_pages(ConstPageSpan page) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(page.data());
  if (bytes[0] != kInteriorIndexType && bytes[0] != kInteriorTableType) return 0;
  const size_t cell_count = boost::endian::load_big_u16(bytes + 3);
  return kInteriorHeaderBytes + 2 * cell_count <= kUsableBytes ? cell_count + 1 : 0;
}

PageNumber get_child_page(ConstPageSpan page, size_t index) {
  const auto* bytes = reinterpret_cast<const uint8_t*>(page.data());
  const size_t offset = index + 1 == count_child_pages(page)
                            ? kInteriorHeaderBytes - sizeof(PageNumber)
                            : boost::endian::load_big_u16(bytes + kInteriorHeaderBytes + 2 * index);
  return boost::endian::load_big_u32(bytes + std::min(offset, kUsableBytes));
}

}  // namespace quorate::storage
