// Finds the queries that an OrderedScan serves, and rewrites them.
#include <fmt/format.h>

#include "dialect/resolve/resolver.h"

namespace quorate::sql {
namespace {

// Bounds the number of probes, each of which copies the WHERE clause.
constexpr size_t kMaxKeyCount = 8;

// Empty if the table's rowid is its only key, and a column hides it.
std::vector<std::string> list_row_key(const Source& source) {
  std::vector<std::string> key;
  bool is_nullable = false;
  for (const ResolvedColumn& column : source.columns) {
    if (!column.is_key) continue;
    key.push_back(source.format_reference(column));
    is_nullable |= !column.type.is_not_null;
  }
  if (!key.empty() && !is_nullable) return key;
  if (find_by_name(source.columns, "_rowid_") != nullptr) return {};
  return {source.format_reference({.name = "_rowid_"})};
}

}  // namespace

// `block` has been resolved, and returns one row for each row that satisfies its WHERE clause.
std::optional<OrderedScan> Resolver::find_ordered_scan(const QueryBlock& block, const Scope& scope) {
  const std::vector<OrderingTerm>& terms = block.ordering_terms;
  // A stored query must not depend on the indexes of today.
  if (!block.limit || terms.size() < 2 || terms.size() > kMaxKeyCount || block.tables.size() != 1 ||
      !block.windows.empty() || is_stored_)
    return std::nullopt;
  const TableReference& table = block.tables.front();
  const bool is_user_table = table.schema.empty() || table.schema == "public" || table.schema == "main";
  if (table.name.empty() || !table.calls.empty() || !is_user_table || !table.column_names.empty() ||
      scope.has_common_table(table.name) || changed_rows_.contains(to_lower(table.name)))
    return std::nullopt;
  const Source& source = scope.sources.front();
  OrderedScan scan{.table = quote_identifier(table.name) + " AS " + quote_identifier(source.get_sql_name()),
                   .row_key = list_row_key(source)};
  for (const OrderingTerm& term : terms) {
    const auto column =
        std::ranges::find(source.columns, term.column_identity, &ResolvedColumn::get_identity);
    if (column == source.columns.end() || term.has_null_order) return std::nullopt;
    Expression& key = make_placeholder(column->type, source.format_reference(*column));
    coercer_.make_comparable(key);
    scan.keys.push_back(
        {column->name, rewriter_.render_range(key.range), term.is_descending, term.is_nullable});
  }
  const auto matches_index = [&](const std::vector<IndexColumn>& key) { return scan.matches_index(key); };
  if (scan.row_key.empty() || scan.count_probed_keys() == 0 ||
      std::ranges::none_of(context_.schema.list_index_keys(table.name), matches_index)) {
    return std::nullopt;
  }
  return scan;
}

// `node_count` is that of the whole query, whose limits have been resolved.
void Resolver::apply_ordered_scan(const QueryBlock& block, OrderedScan scan, size_t node_count) {
  for (size_t copy = 0; copy <= scan.keys.size(); ++copy) expansion_.add_copy({node_count, 1});
  scan.row_count = rewriter_.render_range(block.limit->range);
  if (block.offset) {
    scan.row_count = fmt::format("iif(({0}) < 0, -1, min(({0}) + ({1}), {2}))", scan.row_count,
                                 rewriter_.render_range(block.offset->range), INT64_MAX);
  }
  if (block.conditions.empty()) {
    scan.condition = "1";
    const uint32_t order_index = block.ordering_terms.front().range.begin - 2;
    rewriter_.wrap_range({order_index, order_index + 1},
                         fmt::format("WHERE {} ", scan.format_candidate_condition()), "");
  } else {
    const TokenRange range = block.conditions.front().range;
    scan.condition = rewriter_.render_range(range);
    rewriter_.overwrite_range(range, scan.format_candidate_condition());
  }
}

}  // namespace quorate::sql
