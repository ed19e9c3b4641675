#pragma once

// The lowerings that need resolved names or types. See syntax/lowering.h. Each throws a LoweringRequest, or
// SqlException for a statement that it refuses.
#include <span>

#include "dialect/resolve/scope.h"
#include "dialect/schema.h"
#include "dialect/syntax/lowering.h"
#include "dialect/syntax/statement.h"

namespace quorate::sql {

// DISTINCT ON becomes a filter on row_number(). `distinct_keys` and `ordering_keys` are the resolved terms of
// that clause and of the block's own ORDER BY, or the result columns that they name.
[[noreturn]] void lower_distinct_on(const Scope& scope, std::span<Expression* const> distinct_keys,
                                    std::span<Expression* const> ordering_keys, const TokenCursor& cursor);

// FETCH ... WITH TIES becomes a filter on rank(). `end_index` is that of the token after the query.
[[noreturn]] void lower_ties(const Scope& scope, std::span<Expression* const> ordering_keys,
                             uint32_t end_index, const TokenCursor& cursor);

// ROLLUP, CUBE and GROUPING SETS become a UNION ALL with one grouped query for each set. `keys` are the
// resolved terms of GROUP BY. `has_own_ordering` is false for an operand of a set operation.
[[noreturn]] void lower_grouping_sets(const Scope& scope, std::span<Expression* const> keys,
                                      bool has_own_ordering, const TokenCursor& cursor);

// INTERSECT ALL and EXCEPT ALL become their distinct forms on rows whose duplicates are numbered.
// `block_index` is that of the right operand.
[[noreturn]] void lower_duplicate_preserving_operation(const Query& query, size_t block_index,
                                                       const ResolvedColumns& columns,
                                                       const TokenCursor& cursor);

// Set-returning calls in a select list become an item of FROM. Its alias begins with kSetAliasPrefix, and the
// name of each column with that of its function, up to kSetColumnSeparator.
[[noreturn]] void lower_set_returning_items(QueryBlock& block, const TokenCursor& cursor);
inline constexpr std::string_view kSetAliasPrefix = "quorate_set_";
inline constexpr char kSetColumnSeparator = '#';

// Whether `value` is a string, a NULL or a parameter, whose type a subquery around it would fix as text.
bool may_be_untyped(const Expression& value, const TokenCursor& cursor);

// `table` is the subquery that the parser has made of an operand of a set operation, and has `columns`. Moves
// its untyped values to the select list around it. Returns if it has none.
void lower_untyped_items(const TableReference& table, const ResolvedColumns& columns,
                         const TokenCursor& cursor);

// Extends a list of names that is shorter than the `columns` of `table`. Returns if it has none or enough.
void complete_column_names(const CommonTable& table, const ResolvedColumns& columns,
                           const TokenCursor& cursor);

// DELETE ... USING becomes a test of the row's key against the join.
[[noreturn]] void lower_delete_using(const Write& write, const Source& target, const TokenCursor& cursor);

// MERGE becomes one write for each action, after WITH queries that choose the action of each row.
[[noreturn]] void lower_merge(const Write& write, const Source& source, bool is_source_volatile,
                              const Source& target, Schema& schema, const TokenCursor& cursor);
// Starts the name of the WITH query of each such write.
inline constexpr std::string_view kMergeActionPrefix = "quorate_write_";
// Hides the columns that lower_merge has added to the source's, if `table_name` is one of those WITH queries.
void hide_merge_columns(std::string_view table_name, ResolvedColumns& columns);

// The names of the columns that identify a row of `target`. Throws 0A000, which names `feature`, if there are
// none.
std::vector<std::string> list_row_keys(const Source& target, std::string_view feature);

// The name that a lowering gives to the column at `index` of its subquery, and the list of `count` such
// names.
std::string format_lowered_column(size_t index);
std::string format_lowered_columns(size_t count);
// A select list that gives the first of those columns their `columns`' names.
template <typename Columns>
std::string format_renamed_columns(const Columns& columns) {
  std::string text;
  for (size_t index = 0; index < columns.size(); ++index)
    text.append(index == 0 ? "" : ", ")
        .append(format_lowered_column(index))
        .append(" AS ")
        .append(quote_identifier(columns[index].name));
  return text;
}

}  // namespace quorate::sql
