#pragma once

#include <map>

#include "dialect/catalog/system_tables.h"

namespace quorate::sql {

// The rows of a system table, with an index for each column that has been searched. Returned spans stay
// valid.
class IndexedRows {
 public:
  explicit IndexedRows(SystemRows rows) : rows_(std::move(rows)) {}

  std::span<const uint32_t> list_all() { return get_order(kUnsorted); }
  // The rows whose `column` may equal `value`, in their order.
  std::span<const uint32_t> find_equal(int column, const Value& value);
  // NULL past the table's columns.
  const Value& get_value(uint32_t row_index, int column) const;

 private:
  static constexpr int kUnsorted = -1;

  const std::vector<uint32_t>& get_order(int column);

  SystemRows rows_;
  std::map<int, std::vector<uint32_t>> orders_;
};

}  // namespace quorate::sql
