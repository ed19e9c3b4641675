// The names that an expression can see.
#pragma once

#include <absl/container/flat_hash_set.h>
#include <absl/container/node_hash_map.h>

#include <functional>

#include "dialect/privilege.h"
#include "dialect/resolve/expansion.h"
#include "dialect/syntax/syntax.h"

namespace quorate::sql {

struct ResolvedColumn {
  std::string name;
  ValueType type;
  bool is_hidden = false;  // Left out of * and of table.*.
  bool is_merged = false;  // USING or NATURAL has replaced it, so it needs its table's name.
  bool is_key = false;     // Part of its table's primary key.
  bool is_generated = false;
  bool is_row_value = false;  // The result of a scalar function in FROM, which its table's name stands for.
  Expansion expansion;        // What SQLite may add for each reference.
  std::string sql_name;       // Of a subquery's column: its unique name in the translation.
  std::string substitute;  // The translation of each reference, if SQLite does not know the column by `name`.
  const ResolvedColumn* origin = nullptr;  // Of a column of USING: the input column that it always equals.
  bool is_beside_effect = false;  // Another column of its subquery or view has an effect for each row.
  Folding folding = Folding::kNone;
  std::optional<RelationAccess> access;  // What a reference needs, if the table has grants on columns.

  bool has_other_sql_name() const { return !sql_name.empty() && sql_name != name; }
  size_t get_identity() const {
    return origin != nullptr ? origin->get_identity() : reinterpret_cast<size_t>(this);
  }
};

using ResolvedColumns = std::vector<ResolvedColumn>;

// A table under the name by which a statement refers to it.
struct Source {
  std::string name;
  ResolvedColumns columns;
  bool needs_qualifier = false;         // True for `excluded`, `new` and `old`.
  std::string sql_name;                 // Its name in the translation, if that differs.
  bool is_joined = false;               // An item of UPDATE's FROM clause, as RETURNING sees it.
  bool is_null_extended = false;        // An outer join can replace its row with NULLs.
  bool is_recursive_reference = false;  // To the common table that is being resolved.
  bool has_arguments = false;           // Its columns are the parameters of an inlined function.
  bool has_rowid = false;               // Set only for a table without a primary key.
  std::string presence_test;   // If so, and if there is one: a condition that holds only for its own rows.
  std::string qualified_name;  // "schema.name", if it is a table without an alias.
  std::string join_condition;  // Of an inlined LATERAL subquery: the translation of its WHERE clause.

  const std::string& get_sql_name() const { return sql_name.empty() ? name : sql_name; }
  bool has_name(std::string_view qualifier) const {
    return equals_ignoring_case(name, qualifier) ||
           (!qualified_name.empty() && equals_ignoring_case(qualified_name, qualifier));
  }

  // An unambiguous reference to one of `columns` in the translation.
  std::string format_reference(const ResolvedColumn& column) const;
  // A condition that holds for each of its rows, and not for a row of NULLs. Empty if there is none.
  std::string format_presence_test() const;
};

// A result column of one query block.
struct OutputColumn {
  std::string name;
  Expression* expression;
  ResultItem* item = nullptr;  // Null in VALUES.
  Expansion expansion;
  bool is_substituted = false;  // A column of * that must be spelled out.
  bool has_effect = false;
};

struct CommonTableState {
  CommonTable* definition = nullptr;
  std::string sql_name;  // Its name in the translation, if that differs.
  bool is_resolving = false;
  bool has_effect = false;
  std::optional<ResolvedColumns> columns;
  Expansion expansion;
  // While the later blocks of its query are resolved: fixes the columns' types for a recursive reference.
  std::function<ResolvedColumns()> fix_columns;
};

enum class Clause : uint8_t { kOther, kJoinCondition, kWhere, kGroupBy, kItems, kHaving, kWindow, kOrderBy };

struct Scope;

struct ColumnMatch {
  const Scope* scope = nullptr;
  const Source* source = nullptr;
  const ResolvedColumn* column = nullptr;
  bool is_ambiguous = false;
};

// A column reference outside any aggregate of the column's own query block.
struct ColumnUse {
  uint32_t token_index;
  const Source* source;
  const ResolvedColumn* column;
};

// What the resolution of a block's expressions has met so far.
struct BlockProgress {
  Clause clause = Clause::kOther;
  size_t reference_count = 0;
  size_t first_referenced_index = SIZE_MAX;  // In Scope::sources.
  size_t aggregate_count = 0;
  std::vector<uint32_t> aggregate_token_indexes;
  size_t window_call_count = 0;
  std::vector<uint32_t> set_call_token_indexes;  // Of set-returning calls outside FROM.
  std::vector<ColumnUse> grouped_uses;           // In the clauses that are evaluated after grouping.
  std::vector<ColumnUse> key_uses;               // In GROUP BY.
  bool has_eager_effect = false;  // In a FROM item of several rows, or in an aggregate: before LIMIT applies.
  absl::flat_hash_set<size_t> volatile_aggregate_identities;

  bool is_after_grouping() const { return clause >= Clause::kItems; }
};

struct Scope {
  const Scope* parent = nullptr;
  std::vector<Source> sources;
  std::vector<std::string> hidden_names;  // Of tables that SQLite can see, although `sources` lacks them.
  size_t first_visible_index = 0;         // An ON clause sees only the `sources` of its own join.
  QueryBlock* block = nullptr;
  std::vector<OutputColumn> outputs;
  // Expressions see their scopes as constant, and update only these.
  mutable absl::node_hash_map<std::string, CommonTableState> common_tables;  // By lower-case name.
  mutable BlockProgress progress;

  // Searches this scope and then the enclosing ones. `table` may be empty.
  ColumnMatch find_column(std::string_view table, std::string_view name) const;
  // The innermost visible table `name`, or null.
  const Source* find_source(std::string_view name) const;
  // Whether SQLite knows a table by `sql_name`, in this scope or an enclosing one.
  bool has_sql_name(std::string_view sql_name) const;
  bool has_common_table(std::string_view name) const;
};

// Searches only `sources`, and leaves the match's scope null.
ColumnMatch find_source_column(std::span<const Source> sources, std::string_view table,
                               std::string_view name);

// Finds an element of `range` by its case-insensitive name, or returns null.
template <typename Range>
auto* find_by_name(Range& range, std::string_view name) {
  const auto found = std::ranges::find_if(
      range, [&](const auto& element) { return equals_ignoring_case(element.name, name); });
  return found == std::ranges::end(range) ? nullptr : &*found;
}

}  // namespace quorate::sql
