#include "tools/bench/computed/ledger_pages.h"

#include <algorithm>
#include <bit>
#include <boost/endian/conversion.hpp>
#include <boost/integer/mod_inverse.hpp>
#include <cmath>
#include <cstring>
#include <numbers>
#include <numeric>

#include "base/check.h"
#include "storage/pages/page_format.h"

namespace quorate::bench {
namespace {

using storage::kLockBytePage;
using storage::PageNumber;
using storage::PageSpan;

constexpr uint32_t kFirstCheckpointNumber = 1;
constexpr size_t kUsableBytes = storage::kPageBytes - storage::kTrailerBytes;
// By tree, the mean share of a page that is in use. The preload through SQL leaves 0.89 to 0.92.
constexpr std::array kFillFractions = {0.91, 0.89, 0.89, 0.91};

// The writers of cells store whole words, so their buffers extend this far past the last cell.
constexpr size_t kSlackBytes = 512;
constexpr size_t kPaddedCategoryBytes = 16;

constexpr auto kPaddedCategories = [] {
  std::array<std::array<char, kPaddedCategoryBytes>, kCategoryCount> categories{};
  for (size_t index = 0; index < kCategoryCount; ++index)
    std::ranges::copy(kCategories[index], categories[index].begin());
  return categories;
}();

size_t put_varint(uint8_t* output, uint64_t value) {
  size_t size = 1;
  while (value >> (7 * size) != 0) ++size;
  for (size_t index = 0; index < size; ++index)
    output[index] = (value >> (7 * (size - 1 - index)) & 0x7f) | (index + 1 < size ? 0x80 : 0);
  return size;
}

// Writes a record in SQLite's format. `header_bytes` includes its own byte.
class RecordEncoder {
 public:
  RecordEncoder(uint8_t* output, uint8_t header_bytes)
      : begin_(output), header_(output + 1), body_(output + header_bytes) {
    *output = header_bytes;
  }

  void add_null() { *header_++ = 0; }
  void add_integer(uint64_t value) {
    const size_t min_size = std::bit_width(value) / 8 + 1;  // With the sign bit.
    const size_t size = min_size <= 4 ? min_size : 6;
    *header_++ = std::min<size_t>(size, 5);
    boost::endian::store_big_u64(body_, value << (64 - 8 * size));
    body_ += size;
  }
  void add_text(std::string_view text) {
    header_ += put_varint(header_, 13 + 2 * text.size());
    std::memcpy(body_, text.data(), text.size());
    body_ += text.size();
  }
  void add_category(uint32_t category) {
    *header_++ = 13 + 2 * kCategories[category].size();
    std::memcpy(body_, kPaddedCategories[category].data(), kPaddedCategoryBytes);
    body_ += kCategories[category].size();
  }
  size_t get_size() const { return body_ - begin_; }

 private:
  uint8_t* begin_;
  uint8_t* header_;
  uint8_t* body_;
};

size_t encode_account(const ComputedUser& user, uint8_t* output) {
  // The first categories have one receipt more than the others.
  const uint32_t larger_count = user.receipt_count % kCategoryCount;
  RecordEncoder record(output, 4);
  record.add_null();
  record.add_integer(user.receipt_count);
  record.add_integer(larger_count * user.sum_amounts(0) +
                     (kCategoryCount - larger_count) * user.sum_amounts(kCategoryCount - 1));
  return record.get_size();
}

size_t encode_summary(const ComputedUser& user, uint32_t category, uint8_t* output) {
  RecordEncoder record(output, 5);
  record.add_integer(user.user_id);
  record.add_category(category);
  record.add_integer(user.count_receipts(category));
  record.add_integer(user.sum_amounts(category));
  return record.get_size();
}

size_t encode_receipt(const ComputedUser& user, uint32_t position, uint8_t* output) {
  const uint64_t receipt_id = user.get_receipt_id(position);
  const ReceiptView receipt = compute_receipt(receipt_id);
  RecordEncoder record(output, 9);
  record.add_integer(user.user_id);
  record.add_integer(receipt_id);
  record.add_text(receipt.spent_on);
  record.add_text(receipt.merchant);
  record.add_text(receipt.category);
  record.add_integer(receipt.amount_cents);
  record.add_text(receipt.note);
  return record.get_size();
}

// Encodes the entries of receipts_by_category. They are most of the computed rows, and nearly all follow the
// previous one in its category, so they need no division.
class CategoryEntryEncoder {
 public:
  size_t encode_entry(const LedgerRows& rows, uint64_t row_index, uint8_t* output) {
    if (row_index - first_row_index_ >= row_count_) seek_category(rows.find_user(row_index), row_index);
    const uint64_t rank = row_index - first_row_index_;
    RecordEncoder record(output, 5);
    record.add_integer(user_id_);
    record.add_category(category_);
    record.add_integer(first_amount_ + rank * amount_step_);
    record.add_integer(first_receipt_id_ + rank * kCategoryCount * kReceiptIdStride);
    return record.get_size();
  }

 private:
  void seek_category(const ComputedUser& user, uint64_t row_index) {
    const uint32_t offset = row_index - user.first_row_index;
    const uint32_t small_size = user.receipt_count / kCategoryCount;
    const uint32_t larger_count = user.receipt_count % kCategoryCount;
    user_id_ = user.user_id;
    category_ = offset < larger_count * (small_size + 1) ? offset / (small_size + 1)
                                                         : (offset - larger_count) / small_size;
    first_row_index_ =
        user.first_row_index + uint64_t{category_} * small_size + std::min(category_, larger_count);
    row_count_ = user.count_receipts(category_);
    first_amount_ = user.get_amount(0);
    amount_step_ = user.get_amount(1) - first_amount_;
    first_receipt_id_ = user.get_receipt_id(category_);
  }

  uint32_t user_id_ = 0;
  uint32_t category_ = 0;
  uint64_t first_row_index_ = 0;
  uint64_t row_count_ = 0;
  uint64_t first_amount_ = 0;
  uint64_t amount_step_ = 0;
  uint64_t first_receipt_id_ = 0;
};

// The first of `item_count` items that falls to group `group_index` of `group_count` equal ones.
uint64_t get_group_begin(uint64_t group_index, uint64_t group_count, uint64_t item_count) {
  return static_cast<uint64_t>(static_cast<__uint128_t>(group_index) * item_count / group_count);
}

}  // namespace

uint64_t find_scattering_stride(uint64_t count) {
  auto stride = static_cast<uint64_t>(static_cast<double>(count) / std::numbers::phi);
  while (std::gcd(stride, count) != 1) ++stride;
  return stride;
}

LedgerPages::LedgerPages(uint32_t user_count, PageNumber first_page)
    : first_page_(first_page), rows_(user_count) {
  // The mean bytes of a leaf's cell with its pointer. User IDs take three or four bytes.
  const double id_bytes = user_count < 1 << 23 ? 3 : 3.3;
  const std::array<double, 4> cell_bytes = {253.8 + id_bytes, 23.8 + id_bytes, 13 + id_bytes,
                                            19.5 + id_bytes};
  const std::array<uint64_t, 4> row_counts = {rows_.get_receipt_count(), rows_.get_receipt_count(),
                                              user_count, user_count * kCategoryCount};
  for (size_t tree = 0; tree < shapes_.size(); ++tree) {
    const bool is_table = static_cast<LedgerTree>(tree) == LedgerTree::kAccounts;
    const double budget = kFillFractions[tree] * (kUsableBytes - 12);
    const double leaf_rows = budget / cell_bytes[tree] + (is_table ? 0 : 1);
    const double child_count = budget / (is_table ? 10 : cell_bytes[tree] + 4) + 1;
    Shape& shape = shapes_[tree];
    shape.row_count = row_counts[tree];
    shape.page_counts = {static_cast<uint64_t>(std::ceil(static_cast<double>(shape.row_count) / leaf_rows))};
    while (shape.page_counts.back() > 1) {
      shape.first_positions.push_back(position_count_);
      position_count_ += shape.page_counts.back();
      shape.page_counts.push_back(
          static_cast<uint64_t>(std::ceil(static_cast<double>(shape.page_counts.back()) / child_count)));
    }
  }
  multiplier_ = find_scattering_stride(position_count_);
  inverse_multiplier_ =
      boost::integer::mod_inverse(static_cast<int64_t>(multiplier_), static_cast<int64_t>(position_count_));
}

PageNumber LedgerPages::get_end_page() const {
  const PageNumber end = first_page_ + position_count_;
  return end + (end > kLockBytePage ? 1 : 0);
}

PageNumber LedgerPages::get_page_number(uint64_t position) const {
  const PageNumber number = first_page_ + position * multiplier_ % position_count_;
  return number + (number >= kLockBytePage ? 1 : 0);
}

void LedgerPages::generate_page(PageNumber number, PageSpan output) const {
  if (number == kLockBytePage) {
    std::ranges::fill(output, 0);
    return;
  }
  const uint64_t offset = number - (number > kLockBytePage ? 1 : 0) - first_page_;
  const uint64_t position = offset * inverse_multiplier_ % position_count_;
  for (size_t tree = 0; tree < shapes_.size(); ++tree) {
    const Shape& shape = shapes_[tree];
    for (size_t level = 0; level < shape.first_positions.size(); ++level) {
      const uint64_t node_index = position - shape.first_positions[level];
      if (node_index >= shape.page_counts[level]) continue;
      generate_node(static_cast<LedgerTree>(tree), level, node_index, output);
      return storage::seal_page(output, {number, kFirstCheckpointNumber});
    }
  }
  QUORATE_CHECK(false);
}

void LedgerPages::generate_root(LedgerTree tree, PageSpan output) const {
  generate_node(tree, get_level_page_counts(tree).size() - 1, 0, output);
}

void LedgerPages::generate_node(LedgerTree tree, size_t level, uint64_t node_index, PageSpan output) const {
  ComputedUser user;
  CategoryEntryEncoder category_entries;
  const auto write_cells = [&](const auto& write_cell) {
    write_node(tree, level, node_index, write_cell, output);
  };
  // Only the size of a receipt takes two bytes.
  switch (tree) {
    case LedgerTree::kReceipts:
      return write_cells([&](uint64_t row_index, uint8_t* cell) {
        if (row_index - user.first_row_index >= user.receipt_count) user = rows_.find_user(row_index);
        const size_t record_bytes = encode_receipt(user, row_index - user.first_row_index, cell + 2);
        return put_varint(cell, record_bytes) + record_bytes;
      });
    case LedgerTree::kReceiptsByCategory:
      return write_cells([&](uint64_t row_index, uint8_t* cell) -> size_t {
        return 1 + (*cell = category_entries.encode_entry(rows_, row_index, cell + 1));
      });
    case LedgerTree::kAccounts:
      return write_cells([&](uint64_t row_index, uint8_t* cell) -> size_t {
        if (level > 0) return put_varint(cell, row_index + 1);
        const size_t prefix_bytes = 1 + put_varint(cell + 1, row_index + 1);
        return prefix_bytes + (*cell = encode_account(rows_.get_user(row_index + 1), cell + prefix_bytes));
      });
    case LedgerTree::kSummaryCache:
      return write_cells([&](uint64_t row_index, uint8_t* cell) -> size_t {
        if (user.user_id != row_index / kCategoryCount + 1)
          user = rows_.get_user(row_index / kCategoryCount + 1);
        return 1 + (*cell = encode_summary(user, row_index % kCategoryCount, cell + 1));
      });
  }
}

// In an index B-tree, the last row of each leaf's range is a cell of an interior page instead.
template <typename CellWriter>
void LedgerPages::write_node(LedgerTree tree, size_t level, uint64_t node_index, const CellWriter& write_cell,
                             PageSpan output) const {
  const Shape& shape = shapes_[static_cast<size_t>(tree)];
  const bool is_table = tree == LedgerTree::kAccounts;
  const auto get_first_row = [&](size_t node_level, uint64_t index) {
    for (; node_level > 0; --node_level)
      index = get_group_begin(index, shape.page_counts[node_level], shape.page_counts[node_level - 1]);
    return get_group_begin(index, shape.page_counts[0], shape.row_count + (is_table ? 0 : 1));
  };
  auto* const page = reinterpret_cast<uint8_t*>(output.data());
  uint8_t* const pointers = page + (level == 0 ? 8 : 12);
  std::array<uint8_t, kUsableBytes + kSlackBytes> cells;  // NOLINT(*-member-init)
  size_t cell_bytes = 0;
  size_t cell_count = 0;
  const auto add_cell = [&](uint64_t row_index, PageNumber child) {
    boost::endian::store_big_u16(pointers + 2 * cell_count++, cell_bytes);
    boost::endian::store_big_u32(&cells[cell_bytes], child);
    cell_bytes += level > 0 ? 4 : 0;
    cell_bytes += write_cell(row_index, &cells[cell_bytes]);
    QUORATE_CHECK(pointers - page + 2 * cell_count + cell_bytes <= kUsableBytes);
  };
  if (level == 0) {
    const uint64_t end_row = get_first_row(0, node_index + 1) - (is_table ? 0 : 1);
    for (uint64_t row = get_first_row(0, node_index); row < end_row; ++row) add_cell(row, 0);
  } else {
    const auto get_first_child = [&](uint64_t index) {
      return get_group_begin(index, shape.page_counts[level], shape.page_counts[level - 1]);
    };
    const uint64_t last_child = get_first_child(node_index + 1) - 1;
    for (uint64_t child = get_first_child(node_index); child < last_child; ++child)
      add_cell(get_first_row(level - 1, child + 1) - 1,
               get_page_number(shape.first_positions[level - 1] + child));
    boost::endian::store_big_u32(page + 8, get_page_number(shape.first_positions[level - 1] + last_child));
  }
  const size_t content_offset = kUsableBytes - cell_bytes;
  uint8_t* const pointers_end = pointers + 2 * cell_count;
  for (uint8_t* pointer = pointers; pointer != pointers_end; pointer += 2)
    boost::endian::store_big_u16(pointer, boost::endian::load_big_u16(pointer) + content_offset);
  std::fill(pointers_end, page + content_offset, 0);
  std::memcpy(page + content_offset, cells.data(), cell_bytes);
  std::memset(page, 0, 8);
  page[0] = (is_table ? 0x05 : 0x02) | (level == 0 ? 0x08 : 0);
  boost::endian::store_big_u16(page + 3, cell_count);
  boost::endian::store_big_u16(page + 5, content_offset);
}

}  // namespace quorate::bench
