// Translates the definitions of indexes, views and triggers, and dispatches those of tables.
#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/catalog/index_methods.h"
#include "dialect/catalog/object_names.h"
#include "dialect/catalog/stored_table.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/resolver.h"
#include "dialect/resolve/stored_expression.h"
#include "dialect/resolve/view_summary.h"
#include "dialect/syntax/search_path.h"
#include "dialect/syntax/statement_parsers.h"

namespace quorate::sql {

void Resolver::translate_definition() {
  check_time_modifiers(cursor_);
  if (cursor_.accept_sequence({"CREATE", "TABLE"}) ||
      cursor_.accept_sequence({"CREATE", "UNLOGGED", "TABLE"})) {
    rewriter_.erase_range({1, cursor_.get_index() - 1});
    translate_create_table();
  } else if (cursor_.accept_sequence({"ALTER", "TABLE"})) {
    translate_alter_table();
  } else if (cursor_.accept_sequence({"CREATE", "INDEX"}) ||
             cursor_.accept_sequence({"CREATE", "UNIQUE", "INDEX"})) {
    translate_create_index();
  } else if (cursor_.accept_sequence({"CREATE", "VIEW"}) ||
             cursor_.accept_sequence({"CREATE", "OR", "REPLACE", "VIEW"})) {
    rewriter_.erase_range({1, cursor_.get_index() - 1});
    is_stored_ = true;
    translate_create_view();
  } else if (cursor_.accept_sequence({"CREATE", "TRIGGER"})) {
    is_stored_ = true;
    translate_create_trigger();
  }
}

TableReference Resolver::parse_new_name() {
  context_.is_conditional = cursor_.accept_sequence({"IF", "NOT", "EXISTS"});
  TableReference name = parser_.parse_table_name();
  if (name.schema == "pg_catalog" || name.schema == "information_schema")
    cursor_.throw_error(name.name_range.begin, sqlstate::kInsufficientPrivilege,
                        "permission denied for schema " + name.schema);
  if (has_strict_typing())
    // A statement may be described before its execution has created the session's temporary schema.
    if (!is_temporary_name(name.schema))
      check_new_name(
          context_.schema,
          {name.schema_prefix_size == 0 ? std::string(kPublicSchema) : name.schema, name.get_visible_name()});
  check_name_unreserved(name.name);
  context_.created_name = name.name;
  return name;
}

// A relation would hide the built-in table of its name, which translations and the executor's queries read.
// An imported definition keeps its name.
void Resolver::check_name_unreserved(std::string_view name) const {
  if (context_.typing != Typing::kStrict ||
      !Token{.text = name}.is_any({"quorate_function_rows", "quorate_jobs", "quorate_statements", "json_each",
                                   "pragma_foreign_key_list", "pragma_index_info", "pragma_index_list",
                                   "pragma_index_xinfo", "pragma_table_info", "pragma_table_list",
                                   "pragma_table_xinfo"})) {
    return;
  }
  throw SqlException(sqlstate::kInsufficientPrivilege,
                     "permission denied: the name " + std::string(name) + " is reserved");
}

Source Resolver::get_source(const TableReference& table) {
  return {table.name, get_columns(get_table(table))};
}

void Resolver::translate_create_index() {
  if (cursor_.accept_token("CONCURRENTLY")) rewriter_.replace_token(cursor_.get_index() - 1, "");
  const TableReference name = cursor_.peek_token().is("ON") ? TableReference() : parse_new_name();
  const uint32_t on_index = cursor_.get_index();
  cursor_.expect_token("ON");
  if (!cursor_.peek_token(1).is_any({"(", "USING"}) && cursor_.accept_token("ONLY"))
    rewriter_.replace_token(on_index + 1, "");
  const TableReference table = parser_.parse_table_name();
  const Scope scope{.sources = {get_source(table)}};
  const IndexMethod* method = &kIndexMethods.front();
  if (cursor_.accept_token("USING")) {
    const std::string method_name = cursor_.read_name();
    method = find_by_name(kIndexMethods, method_name);
    if (method == nullptr || (cursor_.get_token(1).is("UNIQUE") && method->name != "btree"))
      cursor_.throw_unsupported(cursor_.get_index() - 1, fmt::format("{} index with the method {}",
                                                                     method == nullptr ? "an" : "a unique",
                                                                     quote_for_message(method_name)));
    rewriter_.erase_range(cursor_.get_range_from(cursor_.get_index() - 2));
  }
  std::vector<Expression> expressions = parse_index_keys();
  std::vector<std::string> column_names = erase_index_options(scope.sources.front());
  if (cursor_.get_token(1).is("UNIQUE") &&
      parse_index_body(get_index_body(cursor_.get_text())).has_equal_nulls) {
    // See patches/sqlite/unique-key-options.patch.
    uint32_t end = expressions.front().range.end;
    bool is_descending = false;
    for (; !cursor_.get_token(end).is_any({",", ")"}); ++end)
      is_descending |= cursor_.get_token(end).is("DESC");
    rewriter_.wrap_range({end, end + 1}, is_descending ? " NULLS LAST" : " NULLS FIRST", "");
  }
  for (Expression& expression : expressions) {
    resolve_immutable(expression, [&] { resolve_expression(expression, scope); });
    if (expression.is_flexible && context_.typing == Typing::kStrict) {
      cursor_.throw_error(expression.range.begin, sqlstate::kUndefinedObject,
                          "cannot index a constant of unknown type",
                          "Write a column's name without single quotes.");
    }
    coercer_.make_equatable(expression);
    // SQLite would take a string for a column's name.
    if (expression.constant) rewriter_.wrap_range(expression.range, "ifnull(", ", NULL)");
  }
  if (cursor_.accept_token("WHERE")) {
    Expression condition = parser_.parse_expression();
    resolve_immutable(condition, [&] { resolve_condition(condition, scope, "WHERE"); });
    if (!method->has_entries) rewriter_.wrap_range(condition.range, "0 AND (", ")");
  } else if (!method->has_entries) {
    rewriter_.wrap_range({on_index, cursor_.get_index()}, "", " WHERE 0");
  }
  cursor_.expect_end();
  if (name.name_range.is_empty()) {
    for (size_t index = 0; index < expressions.size(); ++index)
      column_names.insert(column_names.begin() + static_cast<ptrdiff_t>(index),
                          get_column_name(expressions[index], scope));
    context_.created_name = generate_index_name(table.name, std::move(column_names));
    rewriter_.replace_token(on_index, quote_identifier(context_.created_name) + " ON");
  } else if (has_strict_typing()) {
    // An index is in its table's schema.
    context_.created_name =
        split_stored_name(context_.schema, table.name).get_sibling_name(name.get_visible_name());
    if (context_.created_name != name.name)
      rewriter_.replace_range(name.name_range, quote_identifier(context_.created_name));
  }
}

std::vector<Expression> Resolver::parse_index_keys() {
  std::vector<Expression> keys;
  cursor_.expect_token("(");
  do {
    keys.push_back(parser_.parse_expression());
    // Every operator class of a B-tree gives the same equality, and texts have only the order of their bytes.
    const uint32_t class_begin = cursor_.get_index();
    if (!cursor_.accept_sequence({"pg_catalog", "."})) cursor_.accept_sequence({"public", "."});
    if (cursor_.peek_token().is_identifier() && fold_identifier(cursor_.peek_token()).ends_with("_ops"))
      cursor_.read_token();
    rewriter_.erase_range(cursor_.get_range_from(class_begin));
    cursor_.accept_any({"ASC", "DESC"});
    // SQLite's indexes have one order of NULLs, and no result depends on it.
    if (cursor_.accept_sequence({"NULLS", "FIRST"}) || cursor_.accept_sequence({"NULLS", "LAST"}))
      rewriter_.erase_range(cursor_.get_range_from(cursor_.get_index() - 2));
  } while (cursor_.accept_token(","));
  cursor_.expect_token(")");
  return keys;
}

std::vector<std::string> Resolver::erase_index_options(const Source& table) {
  const uint32_t begin = cursor_.get_index();
  std::vector<std::string> names;
  if (cursor_.accept_token("INCLUDE")) names = cursor_.read_name_list();
  for (const std::string& name : names) {
    if (find_by_name(table.columns, name) == nullptr)
      cursor_.throw_error(begin, sqlstate::kUndefinedColumn,
                          fmt::format("column {} does not exist", quote_for_message(name)));
  }
  cursor_.accept_sequence({"NULLS", "NOT", "DISTINCT"});
  cursor_.accept_sequence({"NULLS", "DISTINCT"});
  skip_storage_parameters(cursor_);
  rewriter_.erase_range(cursor_.get_range_from(begin));
  return names;
}

std::string Resolver::generate_index_name(const std::string& table, std::vector<std::string> names) {
  for (auto name = names.begin(); name != names.end(); ++name) {
    const std::string stem = *name = name->starts_with('?') ? "expr" : *name;
    for (int number = 1; std::find(names.begin(), name, *name) != name; ++number)
      *name = stem + std::to_string(number);
  }
  return generate_relation_name(context_.schema,
                                context_.schema.find_catalog_entry({ObjectKind::kTable}, table)
                                    .value_or(CatalogEntry{.name = table})
                                    .name,
                                names, "idx");
}

void Resolver::resolve_immutable(Expression& expression, const std::function<void()>& resolve) {
  make_repeatable(expression, cursor_, rewriter_);
  const size_t previous_count = coercer_.get_mutable_conversion_count();
  resolve();
  if (coercer_.get_mutable_conversion_count() == previous_count || context_.typing != Typing::kStrict) return;
  cursor_.throw_error(expression.range.begin, sqlstate::kInvalidObjectDefinition,
                      "the expression of an index or a generated column must be immutable",
                      "concat, format and casts between text and dates are not. Use || on text and numbers.");
}

void Resolver::translate_create_view() {
  is_view_ = true;
  parse_new_name();
  const uint32_t list_begin = cursor_.get_index();
  std::vector<std::string> names;
  if (cursor_.peek_token().is("(")) names = cursor_.read_name_list();
  const TokenRange list_range = cursor_.get_range_from(list_begin);
  if (cursor_.peek_token().is("WITH")) cursor_.throw_unsupported(cursor_.get_index(), "an option of a view");
  cursor_.expect_token("AS");
  Query query = parser_.parse_query();
  if (cursor_.peek_token().is("WITH")) cursor_.throw_unsupported(cursor_.get_index(), "WITH CHECK OPTION");
  cursor_.expect_end();
  ViewSummary summary;
  summary.expansion =
      expansion_.measure_part([&] { summary.columns = resolve_query(query, {}, {.is_table = true}); });
  if (!names.empty() && has_strict_typing()) {
    if (names.size() > summary.columns.size())
      cursor_.throw_error(list_begin, sqlstate::kSyntaxError,
                          "CREATE VIEW specifies more column names than columns");
    // SQLite needs a name for each column.
    for (const ResolvedColumn& column : std::span(summary.columns).subspan(names.size()))
      names.push_back(column.name);
    rewriter_.replace_range(list_range, fmt::format("({})", quote_identifiers(names)));
  }
  summary.expansion.depth += parser_.get_window_count();
  rewriter_.replace_token(query.range.begin - 1, "AS " + format_view_summary(summary));
}

void Resolver::translate_create_trigger() {
  parse_new_name();
  const uint32_t event_index = cursor_.get_index();
  while (!cursor_.accept_token("ON")) cursor_.read_token();
  const TableReference target = parser_.parse_table_name();
  write_target_names({event_index, target.name_range.begin}, get_table(target));
  const Source table = get_source(target);
  const Scope scope{.sources = {{"new", table.columns, true}, {"old", table.columns, true}}};
  cursor_.accept_sequence({"FOR", "EACH", "ROW"});
  if (cursor_.accept_token("WHEN")) {
    Expression condition = parser_.parse_expression();
    resolve_condition(condition, scope, "WHEN");
  }
  cursor_.expect_token("BEGIN");
  // PostgreSQL parses a trigger's function in the session that fires it, but its WHEN clause at creation.
  if (has_strict_typing()) coercer_.defer_local_literals();
  do {
    // The checks of check_truncate would not hold when the trigger fires.
    if (cursor_.peek_token().is("TRUNCATE") && has_strict_typing())
      cursor_.throw_unsupported(cursor_.get_index(), "TRUNCATE in a trigger", "Use DELETE.");
    resolve_data_statement(scope);
    if (cursor_.get_index() + 1 >= cursor_.get_token_count()) {
      cursor_.throw_error(cursor_.get_index(), sqlstate::kSyntaxError,
                          "the trigger's body must end in \"; END\"",
                          "psql splits its input at each semicolon. There, write \\; inside the body.");
    }
    cursor_.expect_token(";");
  } while (!cursor_.accept_token("END"));
  cursor_.expect_end();
}

}  // namespace quorate::sql
