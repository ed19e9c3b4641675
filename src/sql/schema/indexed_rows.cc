#include "sql/schema/indexed_rows.h"

#include <numeric>

namespace quorate::sql {
namespace {

// Values that SQLite takes for equal have the same key. Numbers in the catalog are exact as doubles.
std::pair<double, std::string_view> make_search_key(const Value& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) return {static_cast<double>(*integer), ""};
  if (const auto* real = std::get_if<double>(&value)) return {*real, ""};
  const auto* text = std::get_if<std::string>(&value);
  return {0, text != nullptr ? std::string_view(*text) : ""};
}

}  // namespace

const Value& IndexedRows::get_value(uint32_t row_index, int column) const {
  static const Value kNull;
  const std::vector<Value>& row = rows_.get_rows()[row_index];
  return std::cmp_less(column, row.size()) ? row[column] : kNull;
}

const std::vector<uint32_t>& IndexedRows::get_order(int column) {
  const auto [entry, is_new] = orders_.try_emplace(column, rows_.get_rows().size());
  if (!is_new) return entry->second;
  std::iota(entry->second.begin(), entry->second.end(), 0);
  if (column != kUnsorted)
    std::ranges::sort(entry->second, {}, [&](uint32_t index) {
      return std::pair(make_search_key(get_value(index, column)), index);
    });
  return entry->second;
}

std::span<const uint32_t> IndexedRows::find_equal(int column, const Value& value) {
  return std::ranges::equal_range(get_order(column), make_search_key(value), {},
                                  [&](uint32_t index) { return make_search_key(get_value(index, column)); });
}

}  // namespace quorate::sql
