// The names that an expression can see.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "dialect/syntax/syntax.h"

namespace quorate::sql {

struct ResolvedColumn {
  std::string name;
  ValueType type;
  bool is_hidden = false;  // Left out of * and of table.*.
  bool is_merged = false;  // Left out of *, because USING or NATURAL joins it to an earlier column.
};

using ResolvedColumns = std::vector<ResolvedColumn>;

// A table under the name by which a statement refers to it.
struct Source {
  std::string name;
  ResolvedColumns columns;
  bool needs_qualifier = false;  // True for `excluded`, `new` and `old`.
};

struct Scope {
  const Scope* parent = nullptr;
  std::vector<Source> sources;
  absl::flat_hash_map<std::string, ResolvedColumns> common_tables;  // By lower-case name.
  std::string returning_alias;  // In a RETURNING clause, the written table's alias.

  // `table` may be empty. Each returns null if no enclosing scope has the name.
  const ResolvedColumn* find_column(std::string_view table, std::string_view name) const;
  const ResolvedColumns* find_common_table(std::string_view name) const;
};

// Finds an element of `range` by its case-insensitive name, or returns null.
template <typename Range>
auto* find_by_name(Range& range, std::string_view name) {
  const auto found = std::ranges::find_if(
      range, [&](const auto& element) { return equals_ignoring_case(element.name, name); });
  return found == std::ranges::end(range) ? nullptr : &*found;
}

}  // namespace quorate::sql
