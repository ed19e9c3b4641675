// The SQLite pages of the four B-trees that hold LedgerRows, with the depth and fill that a load through SQL
// leaves. The columns are in the order of make_schema.
#pragma once

#include <array>

#include "storage/pages/page.h"
#include "tools/bench/computed/ledger_rows.h"

namespace quorate::bench {

enum class LedgerTree : uint8_t { kReceipts, kReceiptsByCategory, kAccounts, kSummaryCache };
constexpr std::array kLedgerTreeNames = {"receipts", "receipts_by_category", "accounts", "summary_cache"};

// Returns a number that is coprime to `count`, and so scatters consecutive positions over that range.
uint64_t find_scattering_stride(uint64_t count);

// Immutable, and so thread-safe.
class LedgerPages {
 public:
  // All pages but the roots are numbered from `first_page` on, in a scattered order.
  LedgerPages(uint32_t user_count, storage::PageNumber first_page);

  storage::PageNumber get_first_page() const { return first_page_; }
  storage::PageNumber get_end_page() const;
  // Writes a whole page between those two, with its trailer.
  void generate_page(storage::PageNumber number, storage::PageSpan output) const;
  // Does not write the trailer.
  void generate_root(LedgerTree tree, storage::PageSpan output) const;
  // From the leaves to the root.
  const std::vector<uint64_t>& get_level_page_counts(LedgerTree tree) const {
    return shapes_[static_cast<size_t>(tree)].page_counts;
  }

 private:
  struct Shape {
    uint64_t row_count = 0;
    std::vector<uint64_t> page_counts;      // By level.
    std::vector<uint64_t> first_positions;  // By level, in the order before scattering.
  };

  storage::PageNumber get_page_number(uint64_t position) const;
  void generate_node(LedgerTree tree, size_t level, uint64_t node_index, storage::PageSpan output) const;
  // `write_cell` takes a row's index and a buffer, writes the cell without its child, and returns its size.
  template <typename CellWriter>
  void write_node(LedgerTree tree, size_t level, uint64_t node_index, const CellWriter& write_cell,
                  storage::PageSpan output) const;

  const storage::PageNumber first_page_;
  const LedgerRows rows_;
  std::array<Shape, kLedgerTreeNames.size()> shapes_;
  uint64_t position_count_ = 0;
  uint64_t multiplier_ = 1;
  uint64_t inverse_multiplier_ = 1;
};

}  // namespace quorate::bench
