// Resolves a LATERAL subquery in FROM. One that only joins, filters and computes is inlined, so that the
// planner can join its tables by any condition. Any other runs for each outer row, as the argument of a
// virtual table. So does a nested join whose LATERAL items read the tables before it.
#include <fmt/ranges.h>

#include "dialect/functions/row_functions.h"
#include "dialect/lower/function_calls.h"
#include "dialect/resolve/resolver.h"
#include "dialect/resolve/scan_columns.h"
#include "dialect/syntax/right_join.h"
#include "dialect/syntax/table_names.h"

namespace quorate::sql {
namespace {

bool is_column_of(std::span<const Source> sources, size_t identity) {
  return std::ranges::any_of(sources, [&](const Source& source) {
    return std::ranges::any_of(source.columns, [&](const ResolvedColumn& column) {
      return column.get_identity() == identity && column.substitute.empty();
    });
  });
}

// A condition that fails only if an outer join has replaced the row of `sources` with NULLs, or the empty
// text.
std::string find_presence_test(std::span<const Source> sources) {
  for (const Source& source : sources) {
    if (std::string test = source.format_presence_test(); !test.empty() && !source.is_null_extended)
      return test;
  }
  return "";
}

// Whether the translated expression `sql` calls a function, which may raise an error.
bool has_function_call(std::string_view sql) {
  return has_token(sql, [](const Token& token, const Token& next) {
    return token.is_identifier() && next.is("(") && !token.is_any({"coalesce", "CAST", "IN"});
  });
}

bool has_condition_outside(const TokenCursor& cursor, TokenRange range) {
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    const Token& token = cursor.get_token(index);
    const bool is_constant =
        cursor.get_token(index + 1).is("TRUE") && !cursor.get_token(index + 2).is_any({"AND", "OR", "="});
    if ((index < range.begin || index >= range.end) && !is_constant &&
        token.is_any({"WHERE", "HAVING", "ON", "USING", "NATURAL"}))
      return true;
  }
  return false;
}

bool has_right_join_after(const TokenCursor& cursor, uint32_t index) {
  for (; index < cursor.get_token_count(); ++index) {
    if (cursor.get_token(index).is_any({"RIGHT", "FULL"}) &&
        cursor.get_token(index + 1).is_any({"JOIN", "OUTER"}))
      return true;
  }
  return false;
}

// The text before a query that makes its rows the argument of kFunctionTableName. Four parentheses remain
// open.
std::string format_pack_prefix(std::span<const std::string> values, bool must_repeat) {
  return fmt::format("quorate_pack({}, 'packed_rows', 1, {}((SELECT quorate_pack_rows({}) FROM (",
                     values.size(), must_repeat ? "quorate_reevaluate" : "", fmt::join(values, ", "));
}

}  // namespace

void Resolver::resolve_lateral_join(TableReference& table, Scope& scope) {
  const size_t first_index = scope.sources.size();
  size_t& referenced_index = scope.progress.first_referenced_index;
  const size_t earlier_referenced_index = std::exchange(referenced_index, SIZE_MAX);
  resolve_join(*table.join, scope);
  const bool reads_earlier_table = referenced_index < first_index;
  referenced_index = std::min(referenced_index, earlier_referenced_index);
  if (!reads_earlier_table) return;
  TokenRange range = table.join->range;
  while (cursor_.get_token(range.begin - 1).is("(") && cursor_.get_token(range.end).is(")") &&
         !cursor_.get_token(range.begin - 2).is("FROM"))
    range = {range.begin - 1, range.end + 1};
  // SQLite resolves a join in parentheses without the tables before it. The parser has added those of a RIGHT
  // JOIN.
  if (range.begin == table.join->range.begin && !has_right_join(table)) return;

  std::vector<std::string> values;
  const std::span<Source> sources = std::span(scope.sources).subspan(first_index);
  const std::string alias = fmt::format("quorate_join_{}_{}", range.begin, range.end);
  for (Source& source : sources) {
    for (const ResolvedColumn& column : source.columns) values.push_back(source.format_reference(column));
    if (!source.is_null_extended) source.presence_test = source.format_presence_test();
    if (!source.presence_test.empty()) values.push_back(source.presence_test);
  }
  ResolvedColumns scan_columns(values.size());
  name_scan_columns(scan_columns, values.size(), range.begin, cursor_);
  for (auto scan_column = scan_columns.begin(); Source & source : sources) {
    for (ResolvedColumn& column : source.columns) {
      column.substitute = alias + "." + (scan_column++)->sql_name;
      column.folding = Folding::kNone;
    }
    source.has_rowid = false;
    if (!source.presence_test.empty()) source.presence_test = alias + "." + (scan_column++)->sql_name;
  }
  const std::string join = rewriter_.render_range(table.join->range);
  range.end = std::max(range.end, table.alias_range.end);
  rewriter_.overwrite_range(range,
                            fmt::format("{}({}{}))))) AS {}", kFunctionTableName,
                                        format_pack_prefix(values, /*must_repeat=*/false), join, alias));
  has_renamed_columns_ = true;
}

std::optional<Resolver::InlinedQuery> Resolver::split_plain_query(const Query& query,
                                                                  const QueryResult& result) {
  if (!result.inlined_sources || query.blocks.size() > 1 || !query.common_tables.empty() ||
      query.has_limit_clause || !query.locking_clauses.empty())
    return std::nullopt;
  const QueryBlock& block = query.blocks.front();
  const std::string presence_test = find_presence_test(*result.inlined_sources);
  const bool has_outer_join = has_token(cursor_.get_text(), [](const Token& token, const Token&) {
    return token.is_any({"LEFT", "RIGHT", "FULL"});
  });
  InlinedQuery parts{.tables = rewriter_.render_range({block.source_range.begin + 1, block.from_end})};
  if (!block.conditions.empty()) parts.condition = rewriter_.render_range(block.conditions.front().range);
  for (const Source& source : *result.inlined_sources) parts.table_names.push_back(source.get_sql_name());
  const bool may_follow_outer_condition = (!parts.condition.empty() || parts.table_names.size() > 1) &&
                                          (is_view_ || has_condition_outside(cursor_, query.range));
  for (const OutputColumn& output : result.parts.front().outputs) {
    const Expression& value = *output.expression;
    const std::string sql = rewriter_.render_range(value.range);
    // SQLite assigns an aggregate to a query by the columns that it reads, so each value must read one.
    const bool reads_inner_table = std::ranges::any_of(parts.table_names, [&](const std::string& name) {
      return sql.find(quote_identifier(name) + ".") != std::string::npos;
    });
    const bool is_plain =
        value.kind == ExpressionKind::kColumn && is_column_of(*result.inlined_sources, value.identity);
    const bool needs_test = !is_plain && (has_outer_join || !reads_inner_table);
    if (needs_test && presence_test.empty()) return std::nullopt;
    // SQLite would evaluate the value in an outer condition before the subquery's own condition excludes the
    // row.
    if (!is_plain && may_follow_outer_condition && has_function_call(sql)) return std::nullopt;
    parts.values.push_back(needs_test ? fmt::format("iif({}, {}, NULL)", presence_test, sql)
                                      : "(" + sql + ")");
  }
  return parts;
}

void Resolver::resolve_lateral_query(TableReference& table, Source& source, Scope& scope) {
  const size_t earlier_reference_count = scope.progress.reference_count;
  const CallCounts earlier_counts = call_counts_;
  const TokenRange range = table.query->range;
  // Its condition needs an ON clause, and a trigger's * must follow its tables.
  const bool may_inline =
      cursor_.get_token(range.begin - 3).is_any({",", "JOIN"}) &&
      cursor_.get_token(range.begin - 2).is("LATERAL") && (!is_stored_ || is_view_) &&
      !(cursor_.get_token(range.begin - 3).is(",") && has_right_join_after(cursor_, range.end));
  has_renamed_columns_ |= may_inline;
  std::optional<InlinedQuery> inlined;
  source.columns =
      resolve_query(*table.query, scope, {.is_table = true, .inlined = may_inline ? &inlined : nullptr});
  if (scope.progress.reference_count == earlier_reference_count) {
    // In a join, SQLite keeps the order of a function's query only under a LIMIT.
    if (!scope.sources.empty() && scope.sources.back().has_arguments)
      rewriter_.wrap_range(range, "SELECT * FROM (", ") LIMIT -1 OFFSET 0");
    return;
  }
  if (call_counts_.effect_count != earlier_counts.effect_count)
    refuse_effect(range.begin, "in an item of FROM that refers to an earlier one");
  const bool is_volatile = call_counts_.volatile_count != earlier_counts.volatile_count;
  if (inlined && !is_volatile) {
    rewriter_.overwrite_range(
        {range.begin - 1, std::max(range.end + 1, table.alias_range.end)},
        inlined->table_names.size() == 1 ? inlined->tables : "(" + inlined->tables + ")");
    table.alias_range = {};
    for (size_t index = 0; index < source.columns.size(); ++index) {
      source.columns[index].substitute = std::move(inlined->values[index]);
      source.columns[index].folding = Folding::kNone;
    }
    source.join_condition = std::move(inlined->condition);
    std::ranges::move(inlined->table_names, std::back_inserter(scope.hidden_names));
    return;
  }

  std::vector<std::string> names;
  for (const ResolvedColumn& column : source.columns) names.push_back(quote_identifier(column.sql_name));
  name_scan_columns(source.columns, names.size(), range.begin, cursor_);
  // See patches/sqlite/volatile-repeat.patch.
  const bool must_repeat = is_volatile && has_name(cursor_.get_text(range), kFunctionResultAlias);
  rewriter_.wrap_range({range.begin - 1, range.end}, std::string(kFunctionTableName), "");
  rewriter_.wrap_range(range, format_pack_prefix(names, must_repeat), "))))");
}

}  // namespace quorate::sql
