#include "sql/direct/btree_page.h"

#include <cstring>

#include "base/cpu/cache_prefetch.h"

namespace quorate::sql::direct {
namespace {

using boost::endian::load_big_u16;
using boost::endian::load_big_u32;
using boost::endian::store_big_u16;
using boost::endian::store_big_u32;

// The most payload that a cell holds without an overflow page, and the least that it holds with one.
constexpr size_t kMaxTablePayload = kUsableBytes - 35;
constexpr size_t kMaxIndexPayload = (kUsableBytes - 12) * 64 / 255 - 23;
constexpr size_t kMinLocalPayload = (kUsableBytes - 12) * 32 / 255 - 23;
constexpr size_t kMinCellBytes = 4;

// Offsets in a page's header.
constexpr size_t kFirstFreeblock = 1;
constexpr size_t kCellCount = 3;
constexpr size_t kContentStart = 5;
constexpr size_t kFragmentBytes = 7;
constexpr size_t kRightChild = 8;

[[noreturn]] void reject_page() {
  fall_back("malformed page");
}

size_t get_pointers_offset(const uint8_t* page) {
  return kUsableBytes - get_capacity(get_page_type(page));
}

size_t get_content_start(const uint8_t* page) {
  return load_big_u16(page + kContentStart);
}

size_t count_gap_bytes(const uint8_t* page) {
  return get_content_start(page) - get_pointers_offset(page) - 2 * get_cell_count(page);
}

[[gnu::always_inline]] inline const uint8_t* find_cell(const uint8_t* page, const uint8_t* pointers,
                                                       size_t index) {
  const size_t offset = load_big_u16(pointers + 2 * index);
  if (offset > kUsableBytes - kMinCellBytes) reject_page();
  return page + offset;
}

const uint8_t* find_cell(const uint8_t* page, size_t index) {
  return find_cell(page, page + get_pointers_offset(page), index);
}

const uint8_t* find_body(const uint8_t* page, size_t index) {
  return find_cell(page, index) + (is_leaf(page) ? 0 : kPageNumberBytes);
}

[[gnu::always_inline]] inline Payload parse_payload(const uint8_t* page, const uint8_t* body) {
  const bool is_table = get_page_type(page) == PageType::kTableLeaf;
  const size_t size = read_varint(body);
  if (is_table) read_varint(body);
  const size_t local_size = size <= kMaxIndexPayload ? size : count_local_bytes(size, is_table);
  if (body - page + local_size + (local_size < size ? kPageNumberBytes : 0) > kUsableBytes) reject_page();
  return {{body, local_size}, size};
}

[[gnu::always_inline]] inline Cell parse_cell(const uint8_t* page, size_t index) {
  if (find_cell(page, index) < page + get_content_start(page)) reject_page();
  const uint8_t* const body = find_body(page, index);
  const uint8_t* end = body;
  if (get_page_type(page) == PageType::kTableInterior) {
    read_varint(end);
    if (end > page + kUsableBytes) reject_page();
  } else {
    const Payload payload = parse_payload(page, body);
    end = std::to_address(payload.local_bytes.end()) + (payload.has_overflow() ? kPageNumberBytes : 0);
  }
  return {{body, end}, is_leaf(page) ? 0 : load_big_u32(body - kPageNumberBytes)};
}

[[gnu::noinline]] int compare_any_body(const uint8_t* page, const uint8_t* body, const SearchKey& key) {
  const Payload payload = parse_payload(page, body);
  if (const std::optional<int> result = compare_record(payload.local_bytes, key.fields, key.order))
    return *result;
  if (!payload.has_overflow()) reject_page();
  return key.compare_with_overflow(payload);
}

// Returns the record of an index's cell if it has a one-byte header size and no overflow page, or else null.
[[gnu::always_inline]] inline const uint8_t* find_short_record(const uint8_t* page, const uint8_t* body) {
  constexpr uint8_t kMaxFirstSizeByte = 0x80 | (kMaxIndexPayload / 0x80 - 1);
  const uint8_t* const record = body + 1 + (body[0] >> 7);
  const bool is_short = body[0] <= kMaxFirstSizeByte && ((record[-1] | record[0]) & 0x80) == 0;
  return is_short && record - page + size_t{record[0]} <= kUsableBytes ? record : nullptr;
}

// Handles small integers and short texts in plain fields itself, since most keys have nothing else.
[[gnu::noinline]] int compare_body(const uint8_t* page, const uint8_t* body, const SearchKey& key) {
  const uint8_t* const record = find_short_record(page, body);
  if (record == nullptr || record[0] <= key.fields.size()) return compare_any_body(page, body, key);
  const uint8_t* const end = page + kUsableBytes;
  const uint8_t* data = record + record[0];
  for (size_t index = 0; index < key.fields.size(); ++index) {
    const Datum& field = key.fields[index];
    const size_t serial_type = record[1 + index];
    if (index == key.order.plain_field_count || data > end) return compare_any_body(page, body, key);
    if (field.is_integer() && serial_type - 1 < 6) {
      const size_t size = get_field_size(serial_type);
      const int64_t integer = read_integer(std::exchange(data, data + size), size);
      if (integer != field.integer) return integer < field.integer ? -1 : 1;
    } else if (field.is_text() && (serial_type & 0x81) == 1 && serial_type >= 15 && field.size != 0 &&
               (serial_type - 13) / 2 <= static_cast<size_t>(end - data)) {
      const std::string_view text(reinterpret_cast<const char*>(data), (serial_type - 13) / 2);
      if (text[0] != field.bytes[0]) return *data - static_cast<uint8_t>(field.bytes[0]);
      if (const int result = text.compare(field.get_bytes()); result != 0) return result;
      data += text.size();
    } else {
      return compare_any_body(page, body, key);
    }
  }
  return 0;
}

// Returns 0 unless the first field of the index's cell is a small integer other than `integer`.
[[gnu::always_inline]] inline int compare_first_integer(const uint8_t* page, const uint8_t* body,
                                                        int64_t integer) {
  const uint8_t* const record = find_short_record(page, body);
  if (record == nullptr || record[1] - size_t{1} >= 4) return 0;
  const int64_t field = read_integer(record + record[0], record[1]);
  return (field > integer) - (field < integer);
}

bool starts_with_integer(std::span<const Datum> fields, const KeyOrder& order) {
  return !fields.empty() && fields[0].is_integer() && order.plain_field_count != 0;
}

[[gnu::always_inline]] inline int64_t read_rowid(const uint8_t* cell, bool is_in_leaf) {
  is_in_leaf ? void(read_varint(cell)) : void(cell += kPageNumberBytes);
  return static_cast<int64_t>(read_varint(cell));
}

[[gnu::always_inline]] inline bool is_middle_cell_below_key(GroupedSearch& search) {
  if (search.order->is_table()) {
    const int64_t rowid = read_rowid(search.middle_cell, is_leaf(search.page));
    search.has_tie |= rowid == search.fields[0].integer;
    return rowid < search.fields[0].integer;
  }
  const uint8_t* const body = search.middle_cell + (is_leaf(search.page) ? 0 : kPageNumberBytes);
  int result = starts_with_integer(search.fields, *search.order)
                   ? compare_first_integer(search.page, body, search.fields[0].integer)
                   : 0;
  if (result != 0) return result < 0;
  const auto compare_with_overflow = [](const Payload&) { return 0; };
  result = compare_body(search.page, body,
                        {search.fields.first(std::min(search.fields.size(), search.order->fields.size())),
                         *search.order, compare_with_overflow});
  search.has_tie |= result == 0;
  return (result == 0 ? search.tie_order : result) < 0;
}

void write_cell(uint8_t* output, const Cell& cell, PageType type) {
  if (!is_leaf(type)) store_big_u32(std::exchange(output, output + kPageNumberBytes), cell.child);
  std::memcpy(output, cell.body.data(), cell.body.size());
}

// Adds `distance` to each of `count` pointers that is below `limit`.
void move_pointers(uint8_t* pointers, size_t count, uint16_t limit, uint16_t distance) {
  // Eight at a time. The last group may pass the array's end, so a mask keeps those bytes.
  using Offsets = uint16_t __attribute__((vector_size(16)));
  for (size_t first = 0; first < count; first += 8) {
    Offsets offsets;
    std::memcpy(&offsets, pointers + 2 * first, sizeof offsets);
    if constexpr (std::endian::native == std::endian::little) offsets = offsets << 8 | offsets >> 8;
    const auto is_moved =
        (offsets < limit) & (Offsets{0, 1, 2, 3, 4, 5, 6, 7} < static_cast<uint16_t>(count - first));
    offsets += std::bit_cast<Offsets>(is_moved) & distance;
    if constexpr (std::endian::native == std::endian::little) offsets = offsets << 8 | offsets >> 8;
    std::memcpy(pointers + 2 * first, &offsets, sizeof offsets);
  }
}

}  // namespace

void check_page(const uint8_t* page, bool is_table, bool is_root) {
  constexpr uint8_t kLeafFlag = 8;
  const size_t cell_count = get_cell_count(page);
  const auto interior_type = is_table ? PageType::kTableInterior : PageType::kIndexInterior;
  if ((page[0] & ~kLeafFlag) != static_cast<uint8_t>(interior_type) ||
      get_content_start(page) > kUsableBytes ||
      get_pointers_offset(page) + 2 * cell_count > get_content_start(page) ||
      (cell_count == 0 && !(is_root && is_leaf(page))))
    reject_page();
}

size_t count_local_bytes(size_t payload_size, bool is_table) {
  const size_t max_size = is_table ? kMaxTablePayload : kMaxIndexPayload;
  if (payload_size <= max_size) return payload_size;
  const size_t size = kMinLocalPayload + (payload_size - kMinLocalPayload) % kOverflowDataBytes;
  return size <= max_size ? size : kMinLocalPayload;
}

Cell get_cell(const uint8_t* page, size_t index) {
  return parse_cell(page, index);
}

PageNumber get_child(const uint8_t* page, size_t index) {
  return load_big_u32(index == get_cell_count(page) ? page + kRightChild : find_cell(page, index));
}

int64_t get_cell_rowid(const uint8_t* page, size_t index) {
  return read_rowid(find_cell(page, index), is_leaf(page));
}

Payload get_payload(const uint8_t* page, size_t index) {
  return parse_payload(page, find_body(page, index));
}

size_t count_free_bytes(const uint8_t* page) {
  size_t byte_count = count_gap_bytes(page) + page[kFragmentBytes];
  for (size_t offset = load_big_u16(page + kFirstFreeblock); offset != 0;) {
    if (offset > kUsableBytes - kMinCellBytes) reject_page();
    byte_count += load_big_u16(page + offset + 2);
    const size_t next_offset = load_big_u16(page + offset);
    if (next_offset != 0 && next_offset <= offset) reject_page();
    offset = next_offset;
  }
  return byte_count;
}

bool is_newest_cell(const uint8_t* page, size_t index) {
  return find_cell(page, index) == page + get_content_start(page);
}

SearchResult search_table_page(const uint8_t* page, int64_t rowid) {
  const uint8_t* const pointers = page + get_pointers_offset(page);
  const bool has_payloads = is_leaf(page);
  size_t begin = 0;
  for (size_t end = get_cell_count(page); begin < end;) {
    const size_t middle = (begin + end) / 2;
    const int64_t cell_rowid = read_rowid(find_cell(page, pointers, middle), has_payloads);
    if (cell_rowid == rowid) return {middle, true};
    cell_rowid < rowid ? begin = middle + 1 : end = middle;
  }
  return {begin, false};
}

SearchResult search_index_page(const uint8_t* page, const SearchKey& key, int tie_order) {
  const bool has_first_integer = starts_with_integer(key.fields, key.order);
  const int64_t first_integer = has_first_integer ? key.fields[0].integer : 0;
  const uint8_t* const pointers = page + get_pointers_offset(page);
  const size_t child_bytes = is_leaf(page) ? 0 : kPageNumberBytes;
  size_t begin = 0;
  for (size_t end = get_cell_count(page); begin < end;) {
    const size_t middle = (begin + end) / 2;
    const uint8_t* const body = find_cell(page, pointers, middle) + child_bytes;
    // Most steps need only an integer in the first field.
    int result = has_first_integer ? compare_first_integer(page, body, first_integer) : 0;
    if (result == 0) {
      result = compare_body(page, body, key);
      if (result == 0 && tie_order == 0) return {middle, true};
      if (result == 0) result = tie_order;
    }
    result < 0 ? begin = middle + 1 : end = middle;
  }
  return {begin, false};
}

void search_pages_together(std::span<GroupedSearch> searches) {
  for (GroupedSearch& search : searches) {
    check_page(search.page, search.order->is_table(), /*is_root=*/true);
    search.end = get_cell_count(search.page);
    prefetch_bytes(search.page, get_pointers_offset(search.page) + 2 * size_t{search.end});
  }
  const auto prefetch_middle_cell = [](GroupedSearch& search) {
    search.middle_cell = find_cell(search.page, (search.begin + search.end) / 2);
    prefetch_line(search.middle_cell);
    prefetch_line(search.middle_cell + kRecordSlackBytes);
  };
  for (GroupedSearch& search : searches) {
    if (search.begin < search.end) prefetch_middle_cell(search);
  }
  for (bool has_more_steps = true; std::exchange(has_more_steps, false);) {
    for (GroupedSearch& search : searches) {
      if (search.begin >= search.end) continue;
      // Masks, since a branch would be mispredicted half of the time.
      const uint32_t middle = (search.begin + search.end) / 2;
      const uint32_t below_mask = -uint32_t{is_middle_cell_below_key(search)};
      search.begin += (middle + 1 - search.begin) & below_mask;
      search.end -= (search.end - middle) & ~below_mask;
      if (search.begin >= search.end) continue;
      prefetch_middle_cell(search);
      has_more_steps = true;
    }
  }
}

int compare_cell(const uint8_t* page, size_t index, const SearchKey& key) {
  return compare_body(page, find_body(page, index), key);
}

bool has_gap_for(const uint8_t* page, const Cell& cell) {
  return count_cell_bytes(cell, get_page_type(page)) <= count_gap_bytes(page);
}

void insert_cell(uint8_t* page, size_t index, const Cell& cell) {
  const size_t cell_count = get_cell_count(page);
  const size_t offset = get_content_start(page) + 2 - count_cell_bytes(cell, get_page_type(page));
  uint8_t* const pointer = page + get_pointers_offset(page) + 2 * index;
  std::memmove(pointer + 2, pointer, 2 * (cell_count - index));
  store_big_u16(pointer, offset);
  store_big_u16(page + kContentStart, offset);
  store_big_u16(page + kCellCount, cell_count + 1);
  write_cell(page + offset, cell, get_page_type(page));
}

void set_child(uint8_t* page, size_t index, PageNumber child) {
  const bool is_rightmost = index == get_cell_count(page);
  store_big_u32(
      page + (is_rightmost ? kRightChild : get_cell(page, index).body.data() - kPageNumberBytes - page),
      child);
}

void remove_cell(uint8_t* page, size_t index) {
  if (load_big_u16(page + kFirstFreeblock) != 0 || page[kFragmentBytes] != 0) {
    Node node(page, /*copies_page=*/true);
    node.cells.erase(node.cells.begin() + index);
    return build_page(page, node.type, node.cells, node.right_child);
  }
  const size_t cell_offset = find_cell(page, index) - page;
  const size_t cell_size = count_cell_bytes(get_cell(page, index), get_page_type(page)) - 2;
  const size_t content_start = get_content_start(page);
  const size_t cell_count = get_cell_count(page) - 1;
  uint8_t* const pointers = page + get_pointers_offset(page);
  std::memmove(pointers + 2 * index, pointers + 2 * index + 2, 2 * (cell_count - index));
  store_big_u16(page + kCellCount, cell_count);
  store_big_u16(page + kContentStart, content_start + cell_size);
  if (cell_offset == content_start) return;
  std::memmove(page + content_start + cell_size, page + content_start, cell_offset - content_start);
  move_pointers(pointers, cell_count, cell_offset, cell_size);
}

void build_page(uint8_t* page, PageType type, std::span<const Cell> cells, PageNumber right_child) {
  std::memset(page, 0, kRightChild);
  page[0] = static_cast<uint8_t>(type);
  if (!is_leaf(type)) store_big_u32(page + kRightChild, right_child);
  size_t pointer_offset = get_pointers_offset(page);
  size_t offset = kUsableBytes;
  for (const Cell& cell : cells) {
    const size_t byte_count = count_cell_bytes(cell, type);
    if (byte_count > offset - pointer_offset) reject_page();  // Only overlapping cells do not fit.
    offset -= byte_count - 2;
    if (cell.body.size() < kMinCellBytes) std::memset(page + offset, 0, kMinCellBytes);
    write_cell(page + offset, cell, type);
    store_big_u16(page + std::exchange(pointer_offset, pointer_offset + 2), offset);
  }
  std::memset(page + pointer_offset, 0, offset - pointer_offset);
  std::memset(page + kUsableBytes, 0, storage::kTrailerBytes);
  store_big_u16(page + kCellCount, cells.size());
  store_big_u16(page + kContentStart, offset);
}

Node::Node(const uint8_t* page, bool copies_page) : type(get_page_type(page)) {
  if (copies_page) page = static_cast<const uint8_t*>(std::memcpy(copy_, page, kPageBytes));
  const size_t cell_count = get_cell_count(page);
  cells.reserve(cell_count + 2);
  for (size_t index = 0; index < cell_count; ++index) cells.push_back(parse_cell(page, index));
  if (!is_leaf(type)) right_child = get_child(page, cell_count);
}

size_t Node::count_bytes() const {
  size_t byte_count = 0;
  for (const Cell& cell : cells) byte_count += count_cell_bytes(cell, type);
  return byte_count;
}

}  // namespace quorate::sql::direct
