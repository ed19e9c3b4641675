#include "dialect/resolve/ordered_scan.h"

#include <fmt/ranges.h>

#include "dialect/syntax/ascii.h"

namespace quorate::sql {
namespace {

// The probe for key `index` is the common table quorate_probe_<index>(row_0, ..., key_0, ...).
std::string format_probe_name(size_t index) {
  return fmt::format("quorate_probe_{}", index);
}

std::string format_column_names(std::string_view prefix, size_t count) {
  std::vector<std::string> names(count);
  for (size_t index = 0; index < count; ++index) names[index] = fmt::format("{}_{}", prefix, index);
  return fmt::to_string(fmt::join(names, ", "));
}

std::string format_term(std::string_view expression, bool is_descending, bool has_largest_null) {
  const char* null_order = is_descending ? " NULLS FIRST" : " NULLS LAST";
  return fmt::format("{}{}{}", expression, is_descending ? " DESC" : "", has_largest_null ? null_order : "");
}

// Selects the rows whose keys before `key_index` are those of the last row of probe `previous_index`. Where
// `guard` is given and false, it searches for an empty blob instead; a match is only a needless candidate.
std::string format_last_group(const OrderedScan& scan, size_t previous_index, size_t key_index,
                              std::string_view guard = "") {
  std::vector<std::string> reverse_order;
  reverse_order.reserve(key_index);
  for (size_t index = 0; index < key_index; ++index)
    reverse_order.push_back(format_term(fmt::format("key_{}", index), !scan.keys[index].is_descending, true));
  std::string condition = fmt::format("({})", scan.condition);
  for (size_t index = 0; index < key_index; ++index) {
    std::string value = fmt::format("(SELECT key_{} FROM {} ORDER BY {} LIMIT 1)", index,
                                    format_probe_name(previous_index), fmt::join(reverse_order, ", "));
    if (index == 0 && !guard.empty()) value = fmt::format("iif({}, {}, x'')", guard, value);
    condition += fmt::format(" AND {} IS {}", scan.keys[index].expression, value);
  }
  return condition;
}

std::string format_probe(const OrderedScan& scan, size_t previous_index, size_t key_index) {
  std::vector<std::string> columns = scan.row_key;
  std::vector<std::string> order;
  bool is_last_probe = key_index != 0;
  for (size_t index = 0; index < scan.keys.size(); ++index) {
    const OrderedScan::Key& key = scan.keys[index];
    columns.push_back(key.expression);
    if (index >= key_index)
      order.push_back(format_term(key.expression, key.is_descending, index == key_index && key.is_nullable));
    is_last_probe &= index <= key_index || !key.is_nullable;
  }
  std::string condition = format_last_group(scan, previous_index, key_index);
  // Without a NULL the previous probe was exact. That spares (a, b) > (x, y) a scan from the start of x.
  if (is_last_probe) {
    const std::string has_null = fmt::format("EXISTS (SELECT 1 FROM {} WHERE {} AND {} IS NULL)", scan.table,
                                             condition, scan.keys[key_index].expression);
    condition = format_last_group(scan, previous_index, key_index, has_null);
  }
  return fmt::format("{}({}, {}) AS MATERIALIZED (SELECT {} FROM {} WHERE {} ORDER BY {} LIMIT {})",
                     format_probe_name(key_index), format_column_names("row", scan.row_key.size()),
                     format_column_names("key", scan.keys.size()), fmt::join(columns, ", "), scan.table,
                     condition, fmt::join(order, ", "), scan.row_count);
}

}  // namespace

size_t OrderedScan::count_probed_keys() const {
  for (size_t index = 1; index < keys.size(); ++index) {
    if (keys[index].is_nullable) return index + 1;
  }
  return 0;
}

bool OrderedScan::matches_index(std::span<const IndexColumn> index_key) const {
  const std::span<const Key> probed_keys = std::span(keys).first(count_probed_keys());
  const auto is_found = [&](bool is_reversed) {
    return !std::ranges::search(index_key, probed_keys, [&](const IndexColumn& column, const Key& key) {
              return equals_ignoring_case(column.name, key.column_name) &&
                     (column.is_descending != key.is_descending) == is_reversed;
            }).empty();
  };
  return is_found(false) || is_found(true);
}

std::string OrderedScan::format_candidate_condition() const {
  std::vector<std::string> probes;
  std::vector<std::string> selections;
  for (size_t index = 0, previous_index = 0; index < keys.size(); ++index) {
    if (index != 0 && !keys[index].is_nullable) continue;
    probes.push_back(format_probe(*this, std::exchange(previous_index, index), index));
    selections.push_back(fmt::format("SELECT * FROM {}", format_probe_name(index)));
  }
  return fmt::format("({}) IN (WITH {} SELECT {} FROM ({}))", fmt::join(row_key, ", "),
                     fmt::join(probes, ", "), format_column_names("row", row_key.size()),
                     fmt::join(selections, " UNION ALL "));
}

}  // namespace quorate::sql
