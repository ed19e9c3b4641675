// Resolves the tables of FROM and WITH.
#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/catalog/sequences.h"
#include "dialect/catalog/system_tables.h"
#include "dialect/functions/text.h"
#include "dialect/lower/lowerings.h"
#include "dialect/resolve/resolver.h"
#include "dialect/resolve/view_summary.h"
#include "dialect/syntax/lowered_aliases.h"
#include "dialect/syntax/table_names.h"

namespace quorate::sql {
namespace {

void check_name_count(size_t name_count, size_t column_count, std::string_view table) {
  if (name_count > column_count) {
    throw SqlException(sqlstate::kInvalidColumnReference,
                       fmt::format("table {} has {} columns available but {} columns specified",
                                   quote_for_message(table), column_count, name_count));
  }
}

// A name for the translation that no other table of the statement has.
std::string make_unique_name(std::string_view name, uint32_t token_index) {
  return fmt::format("{}:{}", name, token_index);
}

void rename_columns(Source& source, const std::vector<std::string>& names) {
  check_name_count(names.size(), source.columns.size(), source.name);
  for (size_t index = 0; index < source.columns.size(); ++index) {
    ResolvedColumn& column = source.columns[index];
    if (index < names.size() || column.has_other_sql_name())
      column.substitute = source.format_reference(column);
    if (index < names.size()) column.name = names[index];
  }
}

// Splits the translation of a cast of a column into the text before the column, the column and the text after
// it.
std::optional<std::array<std::string, 3>> split_column_cast(std::string_view sql) {
  Tokenizer tokenizer(sql, ParameterSyntax::kSqlite);
  Token first = tokenizer.read_token();
  Token next = tokenizer.read_token();
  if (!next.is("(")) return std::nullopt;
  for (; next.is("("); next = tokenizer.read_token()) {
    if (!first.is_any({"quorate_cast", "quorate_local_cast", "quorate_numeric"})) return std::nullopt;
    first = tokenizer.read_token();
  }
  while (next.is(".") || next.is_identifier()) next = tokenizer.read_token();
  if (!first.is_identifier() || !next.is(",")) return std::nullopt;
  return std::array{std::string(sql.begin(), first.text.begin()),
                    std::string(first.text.begin(), next.text.begin()),
                    std::string(next.text.begin(), sql.end())};
}

// Under a window function or an outer join, SQLite computes a subquery's columns for all rows, although a
// condition may guard their use. So a cast of a column, which may fail, moves from `query` to each reference.
void defer_column_casts(const Query& query, Source& source, const QueryBlock& outer,
                        const TokenCursor& cursor, Rewriter& rewriter) {
  const QueryBlock& block = query.blocks.front();
  bool is_materialized = false;
  for (uint32_t index = outer.range.begin; index < outer.range.end; ++index)
    is_materialized |= cursor.get_token(index).is_any({"OVER", "FULL", "LEFT", "RIGHT"});
  if (!is_materialized || query.blocks.size() > 1 || block.is_distinct || !block.terms.empty() ||
      !block.ordering_terms.empty() || block.items.size() != source.columns.size() ||
      !std::ranges::all_of(block.items, [](const ResultItem& item) { return item.expression.has_value(); }))
    return;
  for (size_t index = 0; index < block.items.size(); ++index) {
    const Expression& cast = *block.items[index].expression;
    if (cast.kind != ExpressionKind::kCast || cast.operands.front().kind != ExpressionKind::kColumn) continue;
    const TokenRange range = cast.operands.front().range;
    const auto parts = split_column_cast(rewriter.render_range(range));
    if (!parts) continue;
    rewriter.overwrite_range(range, (*parts)[1]);
    source.columns[index].substitute =
        (*parts)[0] + source.format_reference(source.columns[index]) + (*parts)[2];
  }
}

bool is_recursive_reference(const std::string& name, const Scope& scope) {
  const auto entry = scope.common_tables.find(to_lower(name));
  if (entry != scope.common_tables.end()) return entry->second.is_resolving && entry->second.columns;
  return scope.parent != nullptr && is_recursive_reference(name, *scope.parent);
}

// SQLite resolves the names of a rowid itself, and also finds tables that are not in the reference's scope:
// later ones, and those inside an inlined subquery or a join with an alias. So any such name in the statement
// counts.
bool may_read_rowid(const Table& table, const TokenCursor& cursor) {
  return std::ranges::any_of(std::array{"rowid", "_rowid_", "oid"}, [&](const char* name) {
    return find_by_name(table.columns, name) == nullptr &&
           has_token(cursor.get_text(), [&](const Token& token, const Token& next) {
             return (token.is_identifier() && equals_ignoring_case(unquote_token(token), name)) ||
                    (token.is(".") && equals_ignoring_case(unquote_token(next), name));
           });
  });
}

// The one source that an alias makes of a join's.
Source merge_sources(std::span<const Source> sources, std::string alias) {
  Source merged{std::move(alias)};
  for (const Source& source : sources) {
    for (const ResolvedColumn& column : source.columns) {
      if (column.is_hidden || column.is_merged) continue;
      merged.columns.push_back({.name = column.name,
                                .type = column.type,
                                .expansion = column.expansion,
                                .substitute = source.format_reference(column),
                                .is_beside_effect = column.is_beside_effect,
                                .folding = column.folding,
                                .access = column.access});
    }
  }
  return merged;
}

}  // namespace

void Resolver::resolve_common_tables(std::vector<CommonTable>& tables, const Scope& scope) {
  for (CommonTable& table : tables) {
    if (table.write != nullptr) changing_tables_.push_back(table.write->target.name);
    CommonTableState state{&table};
    // In SQLite it would hide the other table from itself, from earlier common tables and from public.name.
    if (is_stored_ || context_.schema.find_table(table.name) != nullptr ||
        scope.has_common_table(table.name)) {
      state.sql_name = make_unique_name(table.name, table.name_index);
      rewriter_.replace_token(table.name_index, quote_identifier(state.sql_name));
    }
    if (!scope.common_tables.try_emplace(to_lower(table.name), std::move(state)).second) {
      throw SqlException(sqlstate::kDuplicateAlias, fmt::format("WITH query name {} specified more than once",
                                                                quote_for_message(table.name)));
    }
  }
  const auto last_write = std::ranges::find_if(
      tables.rbegin(), tables.rend(), [](const CommonTable& table) { return table.write != nullptr; });
  for (size_t index = 0; std::cmp_less(index, tables.rend() - last_write); ++index)
    resolve_common_step(tables, index, scope);
  for (const CommonTable& table : tables) {
    CommonTableState& state = scope.common_tables.at(to_lower(table.name));
    if (!state.columns) resolve_common_table(state, scope);
  }
}

void Resolver::resolve_common_table(CommonTableState& state, const Scope& scope) {
  if (state.definition->write != nullptr)
    cursor_.throw_unsupported(state.definition->name_index, "a reference to a write of WITH before its end");
  state.is_resolving = true;
  const CallCounts earlier_counts = call_counts_;
  state.expansion = expansion_.measure_definition([&] {
    state.columns =
        resolve_query(*state.definition->query, scope, {.is_table = true, .common_table = &state});
  });
  complete_column_names(*state.definition, *state.columns, cursor_);
  state.is_resolving = false;
  state.has_effect = call_counts_.count_effects() != earlier_counts.count_effects();
  state.fix_columns = nullptr;
}

// Without RECURSIVE, a common table does not see itself or later ones. In SQLite it always does.
std::optional<ResolvedColumns> Resolver::find_common_table(const TableReference& table, const Scope& scope) {
  const auto entry = scope.common_tables.find(to_lower(table.name));
  const auto search_parent = [&] {
    return scope.parent != nullptr ? find_common_table(table, *scope.parent) : std::nullopt;
  };
  if (entry == scope.common_tables.end()) return search_parent();
  CommonTableState& state = entry->second;
  if (!state.columns && !state.definition->is_recursive) {
    if (scope.parent != nullptr && scope.parent->has_common_table(table.name)) return search_parent();
    if (context_.schema.find_table(table.name) != nullptr) return std::nullopt;
  }
  if (!state.columns && !state.is_resolving) resolve_common_table(state, scope);
  if (!state.columns && state.fix_columns) state.columns = state.fix_columns();
  if (!state.columns) {
    cursor_.throw_error(
        table.name_range.begin, sqlstate::kInvalidRecursion,
        fmt::format("recursive reference to query {} must follow a UNION", quote_for_message(table.name)));
  }
  if (state.columns->empty())
    cursor_.throw_unsupported(table.name_range.begin,
                              "a reference to a write of WITH that has no RETURNING clause");
  if (!state.sql_name.empty()) rewriter_.replace_range(table.name_range, quote_identifier(state.sql_name));
  expansion_.add_copy(state.expansion);
  if (state.has_effect && !state.definition->query->has_at_most_one_row) ++call_counts_.effect_table_count;
  ResolvedColumns columns = *state.columns;
  const std::vector<std::string>& names = state.definition->column_names;
  check_name_count(names.size(), columns.size(), table.name);
  for (size_t index = 0; index < names.size(); ++index)
    columns[index].name = columns[index].sql_name = names[index];
  hide_merge_columns(table.name, columns);
  return columns;
}

void Resolver::resolve_tables(QueryBlock& block, Scope& scope) {
  for (TableReference& table : block.tables) add_sources(table, scope);
}

void Resolver::add_sources(TableReference& table, Scope& scope) {
  const size_t first_index = scope.sources.size();
  Source source{table.get_visible_name()};
  const size_t earlier_effect_count = call_counts_.count_effects();
  if (table.join != nullptr) {
    resolve_lateral_join(table, scope);
    if (table.alias.empty()) return;
    source = merge_sources(std::span(scope.sources).subspan(first_index), table.alias);
    for (const Source& member : std::span(scope.sources).subspan(first_index))
      scope.hidden_names.push_back(member.get_sql_name());
    scope.sources.resize(first_index);
  } else if (table.query != nullptr) {
    if (table.is_lateral) {
      resolve_lateral_query(table, source, scope);
    } else {
      source.columns = resolve_query(*table.query, *scope.parent, {.is_table = true});
    }
    if (table.alias == kSetOperandAlias) lower_untyped_items(table, source.columns, cursor_);
    if (table.alias.starts_with(kArgumentsAliasPrefix)) {
      source.has_arguments = true;
      source.qualified_name = table.alias.substr(kArgumentsAliasPrefix.size());
    }
    if (const std::vector<TableReference>& tables = table.query->blocks.front().tables; !tables.empty())
      source.columns.front().is_row_value = tables.front().alias == kScalarRowsAlias;
    if (source.name.empty()) source.name = fmt::format("quorate_query_{}", table.query->range.begin);
  } else if (!table.row_type_name.empty()) {
    lower_populated_record(table);
  } else if (!table.calls.empty()) {
    source.columns = resolve_function_table(table, scope);
  } else {
    source.columns = resolve_table_name(table, scope);
    source.qualified_name = get_qualified_name(table, scope);
    source.is_recursive_reference =
        has_strict_typing() && table.schema.empty() && is_recursive_reference(table.name, scope);
    const Table* definition =
        scope.has_common_table(table.name) ? nullptr : context_.schema.find_table(table.name);
    source.has_rowid = definition != nullptr && definition->view_sql.empty() && table.arguments.empty() &&
                       changed_rows_.empty() &&
                       std::ranges::none_of(definition->columns, &TableColumn::is_key) &&
                       find_by_name(definition->columns, "_rowid_") == nullptr;
  }
  scope.progress.has_eager_effect |= table.join == nullptr &&
                                     call_counts_.count_effects() != earlier_effect_count &&
                                     (table.query == nullptr || !table.query->has_at_most_one_row);
  if (find_by_name(scope.sources, source.name) != nullptr) {
    throw SqlException(sqlstate::kDuplicateAlias,
                       fmt::format("table name {} specified more than once", quote_for_message(source.name)));
  }
  if (table.join == nullptr) write_alias(table, source, scope);
  if (table.query != nullptr && !table.is_lateral && scope.block != nullptr && has_strict_typing())
    defer_column_casts(*table.query, source, *scope.block, cursor_, rewriter_);
  has_renamed_columns_ |= !table.column_names.empty();
  rename_columns(source, table.column_names);
  // resolve_join places the condition of a join's right side.
  if (!source.join_condition.empty() && cursor_.get_token(table.query->range.begin - 3).is(",")) {
    const TokenRange range = table.query->range;
    rewriter_.wrap_range({range.begin - 1, range.end + 1}, "",
                         " ON " + std::exchange(source.join_condition, {}));
  }
  scope.sources.push_back(std::move(source));
}

std::string Resolver::get_qualified_name(const TableReference& table, const Scope& scope) const {
  if (!table.alias.empty() || (table.schema.empty() && scope.has_common_table(table.name))) return "";
  if (table.schema.empty() && find_system_table("", table.name) != nullptr &&
      context_.schema.find_table(table.name) == nullptr)
    return "pg_catalog." + table.name;
  return (table.schema.empty() || table.schema == "main" ? "public" : table.schema) + "." +
         table.get_visible_name();
}

// SQLite's scopes differ from PostgreSQL's, so a table must not take a name by which an outer one is read. A
// stored query names each table by an alias, which renaming the table leaves alone.
void Resolver::write_alias(const TableReference& table, Source& source, const Scope& scope) {
  const TokenRange range = table.alias_range;
  if (range.end == 0) return;  // The operand of "IN table" takes no alias, nor does an inlined subquery.
  if (scope.has_sql_name(source.name)) source.sql_name = make_unique_name(source.name, range.end);
  const std::string alias = " AS " + quote_identifier(source.get_sql_name());
  if (!table.alias.empty()) {
    if (!source.sql_name.empty()) rewriter_.replace_range(range, alias);
  } else if (is_stored_ || !source.sql_name.empty() || table.query != nullptr || !table.schema.empty() ||
             rewriter_.render_range(table.name_range) != cursor_.get_text(table.name_range)) {
    rewriter_.wrap_range({range.end - 1, range.end}, "", alias);
  }
}

ResolvedColumns Resolver::resolve_table_name(TableReference& table, const Scope& scope) {
  resolve_expressions(table.arguments, scope);
  lower_json_each(table);
  if (table.schema.empty()) {
    if (std::optional<ResolvedColumns> columns = find_common_table(table, scope)) return std::move(*columns);
  }
  if (const SystemTable* system_table = find_system_table(table.schema, table.name);
      system_table != nullptr &&
      (!table.schema.empty() || context_.schema.find_table(table.name) == nullptr)) {
    if (is_stored_)
      cursor_.throw_unsupported(table.name_range.begin, "a catalog table in a view or a trigger");
    rewriter_.replace_range(table.name_range, fmt::format("({})", format_system_query(*system_table)));
    return get_columns(system_table->table);
  }
  if (const auto sequence = context_.schema.find_table(table.name) == nullptr
                                ? find_sequence(context_.schema, table.name)
                                : std::nullopt;
      sequence && !is_stored_) {
    context_.accesses.push_back({sequence->name, kSelect});
    const SequenceOptions& options = sequence->options;
    rewriter_.replace_range(
        table.name_range,
        fmt::format(
            "(SELECT iif(is_called, value, value + {}) AS last_value, 0 AS log_cnt, is_called FROM (SELECT "
            "value, value BETWEEN {} AND {} AS is_called FROM (SELECT quorate_last_value({}) AS value)))",
            options.increment, options.get_minimum(), options.get_maximum(),
            quote_literal(sequence->counter)));
    return get_columns(
        {.columns = {
             {"last_value", {Type::kInt8}}, {"log_cnt", {Type::kInt8}}, {"is_called", {Type::kBoolean}}}});
  }
  const Table& definition = get_table(table);
  restore_changed_rows(table, definition);
  context_.accesses.push_back({definition.name, kSelect, definition.has_column_grants ? kAnyColumn : ""});
  if (!is_stored_) check_populated(definition);
  const Volatility volatility = find_volatility(definition.view_sql, context_.schema);
  record_volatile_call(volatility, table.name_range.begin, scope);
  ResolvedColumns columns = get_columns(definition);
  if (definition.has_column_grants && may_read_rowid(definition, cursor_)) {
    for (const ResolvedColumn& column : columns) {
      if (column.is_key) context_.accesses.push_back(column.access.value());
    }
  }
  for (ResolvedColumn& column : columns) column.is_beside_effect = volatility == Volatility::kEffect;
  return columns;
}

void Resolver::check_populated(const Table& table) {
  std::vector<const Table*> tables = list_read_tables(table.view_sql, context_.schema);
  tables.push_back(&table);
  const auto empty = std::ranges::find(tables, false, &Table::is_populated);
  const uint32_t end = cursor_.get_token_count();
  const bool reads_no_data = cursor_.get_token(end - 3).is("WITH") && cursor_.get_token(end - 2).is("NO") &&
                             cursor_.get_token(end - 1).is("DATA");
  if (empty == tables.end() || reads_no_data) return;
  throw SqlException(Error{.sqlstate = sqlstate::kObjectNotInPrerequisiteState,
                           .message = fmt::format("materialized view {} has not been populated",
                                                  quote_for_message((*empty)->name)),
                           .hint = "Use the REFRESH MATERIALIZED VIEW command."});
}

const Table& Resolver::get_table(const TableReference& table) {
  // The views of a node's sessions, such as pg_locks, are virtual tables.
  const bool is_session_view = table.schema == "pg_catalog" && table.name.starts_with("pg_");
  if (is_session_view) rewriter_.replace_range(table.name_range, quote_identifier(table.name));
  if (is_session_view || (table.schema != "pg_catalog" && table.schema != "information_schema")) {
    if (const Table* definition = context_.schema.find_table(table.name)) return *definition;
  }

  const bool is_function = !table.arguments.empty();
  cursor_.throw_error(table.name_range.begin,
                      is_function ? sqlstate::kUndefinedFunction : sqlstate::kUndefinedTable,
                      fmt::format("{} {} does not exist", is_function ? "function" : "relation",
                                  quote_for_message(table.name)));
}

ResolvedColumns Resolver::get_columns(const Table& table) {
  // A view of an earlier release may lack the summary. SQLite then knows the types of its plain columns.
  const ViewSummary summary =
      table.view_sql.empty() ? ViewSummary() : parse_view_summary(table.view_sql).value_or(ViewSummary());
  expansion_.add_copy(summary.expansion);
  ResolvedColumns columns = summary.columns;
  columns.resize(table.columns.size());
  for (size_t index = 0; index < columns.size(); ++index) {
    const TableColumn& column = table.columns[index];
    if (index >= summary.columns.size()) {
      columns[index] = {.type = {.declared = column.type,
                                 .is_stored_form = !column.type.is_exact,
                                 .is_not_null = column.is_not_null,
                                 .modifier = TypeModifier::extract_from(column.type),
                                 .collation = column.collation},
                        .is_hidden = column.is_hidden,
                        .is_key = column.is_key,
                        .is_generated = column.is_generated};
    }
    columns[index].sql_name = column.sql_name;
    columns[index].name = column.name;
    if (table.has_column_grants) columns[index].access = {table.name, kSelect, column.name};
  }
  return columns;
}

}  // namespace quorate::sql
