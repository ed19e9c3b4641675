#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/catalog/catalog.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/resolver.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

constexpr size_t kMaxJoinedTables = 64;  // SQLite's limit.
// A query uses about as much stack as this many levels of an expression.
constexpr size_t kQueryLevelCount = 5;
constexpr std::string_view kAnonymousColumn = "?column?";

ResolvedColumns rename_columns(ResolvedColumns columns, const std::vector<std::string>& names) {
  for (size_t index = 0; index < std::min(columns.size(), names.size()); ++index)
    columns[index].name = names[index];
  return columns;
}

// SQLite compares the stored forms, in which a date never equals a timestamp.
void check_join_types(const ResolvedColumn& left, const ResolvedColumn& right) {
  const Type left_type = left.type.declared.type;
  const Type right_type = right.type.declared.type;
  if (is_datetime_type(left_type) && is_datetime_type(right_type) &&
      (left_type == Type::kDate) != (right_type == Type::kDate)) {
    throw SqlException(
        Error{.sqlstate = sqlstate::kDatatypeMismatch,
              .message = fmt::format("join column {} is a date on one side and a timestamp on the other",
                                     quote_for_message(right.name)),
              .hint = "Join with ON."});
  }
}

void merge_join_columns(const TableReference& table, Source& source, const Scope& scope) {
  if (!table.is_natural_join && table.using_columns.empty()) return;
  for (ResolvedColumn& column : source.columns) {
    const auto has_column = [&](const Source& left) {
      return find_by_name(left.columns, column.name) != nullptr;
    };
    const auto is_column = [&](const std::string& name) { return equals_ignoring_case(name, column.name); };
    column.is_merged = table.is_natural_join ? std::ranges::any_of(scope.sources, has_column)
                                             : std::ranges::any_of(table.using_columns, is_column);
    const auto left = std::ranges::find_if(scope.sources, has_column);
    if (column.is_merged && left != scope.sources.end()) {
      check_join_types(*find_by_name(left->columns, column.name), column);
    }
  }
}

}  // namespace

ResolvedColumns Resolver::resolve_query(Query& query, const Scope& outer, const QueryUse& use) {
  const DepthGuard guard(context_, kQueryLevelCount);
  Scope query_scope{.parent = &outer};
  resolve_common_tables(query.common_tables, query_scope);
  ResolvedColumns columns;
  std::vector<std::vector<Expression*>> values;  // By column.
  const auto add_value = [&](size_t index, std::string name, Expression& value) {
    if (index < use.suggested_types.size()) coercer_.suggest_type(value, use.suggested_types[index]);
    if (index == columns.size()) {
      check_column_count(index + 1);
      columns.push_back({std::move(name), value.type});
      values.emplace_back();
    }
    values[index].push_back(&value);
  };
  for (QueryBlock& block : query.blocks) {
    Scope scope{.parent = &query_scope};
    resolve_tables(block, scope);
    for (size_t index = 0; OutputColumn & output : resolve_items(block.items, scope)) {
      add_value(index++, std::move(output.name), *output.expression);
    }
    for (std::vector<Expression>& row : block.rows) {
      for (size_t index = 0; index < row.size(); ++index) {
        resolve_expression(row[index], scope);
        add_value(index, fmt::format("column{}", index + 1), row[index]);
      }
    }
    resolve_clauses(block, scope);
    if (use.publish_columns && &block == &query.blocks.front()) use.publish_columns(columns);
  }
  for (size_t index = 0; index < columns.size(); ++index)
    columns[index].type = coercer_.unify_values(values[index]);
  if (use.is_table) add_column_aliases(query.blocks.front());
  return columns;
}

void Resolver::resolve_common_tables(std::vector<CommonTable>& tables, Scope& scope) {
  for (CommonTable& table : tables) {
    const auto publish_columns = [&](const ResolvedColumns& columns) {
      scope.common_tables[to_lower(table.name)] = rename_columns(columns, table.column_names);
    };
    publish_columns(
        resolve_query(*table.query, scope, {.is_table = true, .publish_columns = publish_columns}));
  }
}

void Resolver::resolve_tables(QueryBlock& block, Scope& scope) {
  if (block.tables.size() > kMaxJoinedTables) {
    throw SqlException(sqlstate::kProgramLimitExceeded,
                       fmt::format("join exceeds the limit of {} tables", kMaxJoinedTables));
  }
  for (TableReference& table : block.tables) {
    Source source{table.alias.empty() ? table.name : table.alias, resolve_table(table, scope)};
    merge_join_columns(table, source, scope);
    scope.sources.push_back(std::move(source));
  }
}

ResolvedColumns Resolver::resolve_table(TableReference& table, const Scope& scope) {
  if (table.query != nullptr) {
    ResolvedColumns columns = resolve_query(*table.query, *scope.parent, {.is_table = true});
    if (!table.column_names.empty()) {
      rewriter_.wrap_range(
          table.query->range,
          fmt::format("WITH {}({}) AS (", kSourceTableName, quote_identifiers(table.column_names)),
          fmt::format(") SELECT * FROM {}", kSourceTableName));
    }
    return rename_columns(std::move(columns), table.column_names);
  }
  for (Expression& argument : table.arguments) resolve_expression(argument, scope);
  if (const ResolvedColumns* columns = table.schema.empty() ? scope.find_common_table(table.name) : nullptr) {
    return *columns;
  }
  if (const std::optional<CatalogRelation> relation =
          find_catalog_relation(table.schema, table.name, context_.schema)) {
    if (is_stored_)
      cursor_.throw_unsupported(table.name_range.begin, "a catalog table in a view or a trigger");
    const std::string alias = table.alias.empty() ? " AS " + quote_identifier(table.name) : "";
    rewriter_.replace_range(table.name_range, fmt::format("({}){}", relation->query, alias));
    return get_columns(relation->table);
  }
  const Table* definition = find_table(table);
  return definition != nullptr ? get_columns(*definition) : ResolvedColumns();
}

const Table* Resolver::find_table(const TableReference& table) {
  const Table* definition = context_.schema.find_table(table.name);
  if (definition == nullptr && is_stored_ && table.arguments.empty()) {
    cursor_.throw_error(table.name_range.begin, Error{.sqlstate = sqlstate::kUndefinedTable,
                                                      .message = fmt::format("relation {} does not exist",
                                                                             quote_for_message(table.name))});
  }
  if (definition == nullptr && context_.missing_table_position == 0) {
    const size_t offset = cursor_.get_offset(cursor_.get_token(table.name_range.begin));
    context_.missing_table_position = get_character_position(cursor_.get_text(), offset);
  }
  return definition;
}

ResolvedColumns Resolver::get_columns(const Table& table) {
  ResolvedColumns columns;
  if (table.view_sql.empty()) {
    columns.reserve(table.columns.size());
    for (const TableColumn& column : table.columns)
      columns.push_back({column.name, {column.type, true}, column.is_hidden});
    return columns;
  }
  // The empty entry ends the recursion of a circular view, which SQLite reports.
  if (const auto [entry, is_new] = context_.view_columns.try_emplace(table.name); !is_new)
    return entry->second;
  const auto view_resolver = std::make_unique<Resolver>(table.view_sql, context_);
  view_resolver->cursor_.accept_sequence({"CREATE", "VIEW"});
  columns = view_resolver->translate_create_view();
  columns.resize(table.columns.size());
  for (size_t index = 0; index < columns.size(); ++index) columns[index].name = table.columns[index].name;
  return context_.view_columns[table.name] = columns;
}

std::vector<Resolver::OutputColumn> Resolver::resolve_items(std::vector<ResultItem>& items,
                                                            const Scope& scope) {
  std::vector<OutputColumn> outputs;
  for (ResultItem& item : items) {
    check_column_count(outputs.size());
    if (item.expression) {
      resolve_expression(*item.expression, scope);
      outputs.push_back(
          {item.name ? *item.name : get_column_name(*item.expression, scope), &*item.expression});
      continue;
    }
    for (const Source& source : scope.sources) {
      if (item.name ? !equals_ignoring_case(*item.name, source.name) : source.needs_qualifier) continue;
      for (const ResolvedColumn& column : source.columns) {
        if (column.is_hidden || (column.is_merged && !item.name)) continue;
        outputs.push_back({column.name, &make_placeholder(column.type)});
      }
    }
  }
  return outputs;
}

void Resolver::resolve_clauses(QueryBlock& block, Scope& scope) {
  // SQLite lets these clauses use the aliases of the result columns.
  Source aliases;
  for (const ResultItem& item : block.items) {
    if (item.expression && item.name) aliases.columns.push_back({*item.name, item.expression->type});
  }
  scope.sources.push_back(std::move(aliases));
  for (Expression& condition : block.conditions) resolve_as(condition, scope, Type::kBoolean);
  for (Expression& term : block.terms) resolve_expression(term, scope);
  for (Expression& limit : block.limits) resolve_as(limit, scope, Type::kInt8);
}

// SQLite names a column by the text of its expression, whereas `a::text` keeps the name a.
void Resolver::add_column_aliases(QueryBlock& block) {
  for (ResultItem& item : block.items) {
    if (!item.expression || item.name) continue;
    const Expression* operand = &*item.expression;
    while (operand->kind == ExpressionKind::kCast) operand = &operand->operands.front();
    if (operand == &*item.expression || operand->kind != ExpressionKind::kColumn) continue;
    item.name = get_column_name(*operand, {});
    rewriter_.wrap_range(item.expression->range, "", " AS " + quote_identifier(*item.name));
  }
}

// PostgreSQL's rules.
std::string Resolver::get_column_name(const Expression& expression, const Scope& scope) const {
  const Token& token = cursor_.get_token(expression.token_index);
  switch (expression.kind) {
    case ExpressionKind::kColumn: {
      const ResolvedColumn* column = find_column(expression, scope);
      return column != nullptr ? column->name : unquote_token(token);
    }
    case ExpressionKind::kFunction:
    case ExpressionKind::kExists:
    case ExpressionKind::kSearchedCase:
    case ExpressionKind::kSimpleCase:
      return to_lower(unquote_token(token));
    case ExpressionKind::kParentheses:
    case ExpressionKind::kCast:
      return get_column_name(expression.operands.front(), scope);
    case ExpressionKind::kSubquery: {
      const std::vector<ResultItem>& items = expression.query->blocks.front().items;
      if (items.empty() || !items.front().expression) break;
      return items.front().name ? *items.front().name : get_column_name(*items.front().expression, {});
    }
    default:
      break;
  }
  return std::string(kAnonymousColumn);
}

}  // namespace quorate::sql
