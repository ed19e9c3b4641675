// Resolves functions in FROM. They become a scan of kFunctionTableName, whose argument SQLite evaluates for
// each row of the tables that it refers to.
#include <fmt/format.h>

#include "dialect/catalog/domains.h"
#include "dialect/catalog/enums.h"
#include "dialect/catalog/object_names.h"
#include "dialect/functions/row_functions.h"
#include "dialect/lower/lowerings.h"
#include "dialect/resolve/resolver.h"
#include "dialect/resolve/scan_columns.h"
#include "dialect/syntax/statement.h"

namespace quorate::sql {

ResolvedColumns Resolver::resolve_function_table(TableReference& table, const Scope& scope) {
  const size_t earlier_reference_count = scope.progress.reference_count;
  const CallCounts earlier_counts = call_counts_;
  ResolvedColumns columns;
  std::vector<std::string> calls;
  bool has_named_columns = false;
  for (Expression& call : table.calls) {
    call.is_table_function = true;
    resolve_expression(call, scope);
    coercer_.suggest_type(call, {Type::kText});
    const Signature* signature = call.row_signature;
    const size_t earlier_column_count = columns.size();
    has_named_columns = signature != nullptr && !signature->columns.empty();
    if (has_named_columns) {
      for (const auto& [name, type] : signature->columns)
        columns.push_back({.name = std::string(name), .type = {{type}}});
    } else {
      if (call.get_type() == Type::kRecord)
        cursor_.throw_unsupported(call.token_index, "a function in FROM that returns records");
      columns.push_back({.name = table.calls.size() == 1 && !table.alias.empty()
                                     ? table.alias
                                     : get_column_name(call, scope),
                         .type = call.type});
    }
    const std::string sql = rewriter_.render_range(call.range);
    calls.push_back(fmt::format("{}, {}", columns.size() - earlier_column_count,
                                signature != nullptr ? sql : fmt::format("'value', 1, {}", sql)));
  }
  const size_t value_count = columns.size();
  // ROWS FROM pads the shorter results with NULLs.
  for (ResolvedColumn& column : columns) column.type.is_not_null = false;
  if (table.has_ordinality)
    columns.push_back({.name = "ordinality", .type = {.declared = {Type::kInt8}, .is_not_null = true}});
  name_scan_columns(columns, value_count, table.name_range.begin, cursor_);
  std::string sql = fmt::format("{}(quorate_pack({}))", kFunctionTableName, fmt::join(calls, ", "));
  // SQLite can materialize a subquery once and index it, whereas it calls a function again for each outer
  // row. A volatile call that has moved here from the select list must run for each.
  const bool must_repeat = table.alias.starts_with(kSetAliasPrefix) && !scope.sources.empty() &&
                           call_counts_.volatile_count != earlier_counts.volatile_count;
  if (scope.progress.reference_count == earlier_reference_count && !must_repeat) {
    std::vector<std::string> names;
    std::ranges::transform(columns, std::back_inserter(names), &ResolvedColumn::sql_name);
    sql = fmt::format("(SELECT {} FROM {} LIMIT -1 OFFSET 0)", fmt::join(names, ", "), sql);
  } else if (call_counts_.effect_count != earlier_counts.effect_count) {
    refuse_effect(table.name_range.begin, "in an item of FROM that refers to an earlier one");
  }
  rewriter_.overwrite_range(table.name_range, std::move(sql));
  for (ResolvedColumn& column : columns) column.is_hidden = table.alias.starts_with(kSetAliasPrefix);
  // The alias of a function with one column also stands for that column's value.
  columns.front().is_row_value = columns.size() == 1;
  const std::string& first_name =
      table.column_names.empty() ? columns.front().name : table.column_names.front();
  const std::string& alias = table.alias.empty() ? table.name : table.alias;
  if (columns.size() == 1 && table.column_names.size() < 2 && !equals_ignoring_case(first_name, alias) &&
      find_source_column(scope.sources, "", alias).column == nullptr) {
    columns.push_back(columns.front());
    columns.back().name = alias;
    columns.back().is_hidden = true;
  }
  return columns;
}

void Resolver::lower_populated_record(const TableReference& table) {
  const Table* definition = context_.schema.find_table(table.row_type_name);
  if (definition == nullptr)
    cursor_.throw_error(table.name_range.begin + 4, make_unknown_type_error(table.row_type_name));
  if (!table.column_names.empty())
    cursor_.throw_unsupported(table.alias_range.begin, "a list of column names after " + table.name);
  Schema& schema = context_.schema;
  std::map<std::string, std::string> domains;  // By the column's name in lower case.
  if (const auto relation = schema.find_catalog_entry({ObjectKind::kTable}, definition->name)) {
    for (const CatalogEntry& domain : schema.list_catalog_entries(0, ObjectKind::kDomain)) {
      for (const CatalogEntry& column : schema.list_catalog_entries(relation->oid, ObjectKind::kColumn)) {
        if (column.get_property(property::kDomainOid) == std::to_string(domain.oid))
          domains[to_lower(column.name)] = split_stored_name(schema, domain.name).format_text(true);
      }
    }
  }
  std::vector<std::string> columns;
  for (const ResolvedColumn& column : get_columns(*definition)) {
    if (column.is_hidden) continue;
    const auto domain = domains.find(to_lower(column.name));
    const std::string type =
        domain != domains.end() ? domain->second : format_written_type(schema, column.type.declared);
    columns.push_back(quote_identifier(column.name) + " " + (type.empty() ? "text" : type));
  }
  lower_populated_call(
      table, fmt::format(" AS {} ({})", quote_identifier(table.get_visible_name()), fmt::join(columns, ", ")),
      cursor_);
}

}  // namespace quorate::sql
