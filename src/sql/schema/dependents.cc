#include "sql/schema/dependents.h"

#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/syntax/table_names.h"
#include "dialect/syntax/token_cursor.h"
#include "dialect/translator.h"

namespace quorate::sql {
namespace {

void skip_to_event(TokenCursor& cursor) {
  while (!cursor.peek_token().is_any({"INSERT", "UPDATE", "DELETE"})) cursor.read_token();
}

// A statement whose compilation includes the trigger's body.
std::string format_firing_statement(const SchemaObject& trigger, const Table& table) {
  TokenCursor cursor(trigger.sql);
  skip_to_event(cursor);
  const std::string name = quote_identifier(table.name);
  if (cursor.peek_token().is("INSERT")) return fmt::format("INSERT INTO {} DEFAULT VALUES", name);
  if (cursor.peek_token().is("DELETE")) return "DELETE FROM " + name;
  std::vector<std::string> assignments;
  for (const TableColumn& column : table.columns) {
    if (!column.is_generated) assignments.push_back(quote_identifier(column.get_sql_name()) + " = NULL");
  }
  return fmt::format("UPDATE {} SET {}", name, fmt::join(assignments, ", "));
}

void read_names(TokenCursor& cursor, std::set<std::string>& names) {
  do {
    names.insert(to_lower(unquote_token(cursor.read_token())));
  } while (cursor.accept_token(","));
}

}  // namespace

void throw_dependent_error(std::string_view change, std::string_view dependent_type,
                           const std::string& dependent) {
  throw SqlException(Error{
      .sqlstate = kDependentObjectsStillExist,
      .message = fmt::format(R"(cannot {} because {} "{}" depends on it)", change, dependent_type, dependent),
      .hint = fmt::format("Drop {} \"{}\" first.", dependent_type, dependent)});
}

bool mentions_name(const SchemaObject& object, std::string_view name) {
  return (object.type == "view" || object.type == "trigger") &&
         has_token(object.sql, [&](const Token& token, const Token&) {
           return token.is_identifier() && equals_ignoring_case(unquote_token(token), name);
         });
}

std::vector<ColumnAccess> list_column_accesses(TransactionContext& context, const SchemaObject& object) {
  // EXPLAIN reports unused WITH queries and parenthesized joins exactly: see patches/sqlite.
  if (object.type == "view")
    return context.connection.list_nested_accesses("EXPLAIN SELECT * FROM " + quote_identifier(object.name));
  const std::string statement =
      format_firing_statement(object, *context.schema.find_table(object.table_name));
  // SQLite would report the columns that its foreign key checks read as the trigger's.
  std::vector<ColumnAccess> accesses;
  context.connection.run_with_option(SQLITE_DBCONFIG_ENABLE_FKEY, false, [&] {
    accesses = context.connection.list_nested_accesses("EXPLAIN " + statement);
  });
  return accesses;
}

std::optional<std::vector<ColumnAccess>> find_column_accesses(TransactionContext& context,
                                                              const SchemaObject& object, bool needs_tables) {
  try {
    return list_column_accesses(context, object);
  } catch (const SqlException& exception) {
    if (!std::string_view(exception.get_error().sqlstate).starts_with("42")) throw;
    if (needs_tables && exception.get_error().sqlstate == sqlstate::kUndefinedTable) {
      throw SqlException(sqlstate::kUndefinedTable, fmt::format(R"(error in {} "{}": {})", object.type,
                                                                object.name, exception.get_error().message));
    }
    return std::nullopt;
  }
}

// An earlier release's view reads a relation as main.name if it has a common table of that name.
bool reads_relation(const SchemaObject& view, std::string_view relation) {
  const std::string name = to_lower(relation);
  if (!list_source_names(view.sql).contains(name)) return false;
  if (!list_common_table_names(view.sql).contains(name)) return true;
  for (TokenCursor cursor(view.sql); !cursor.is_at_end(); cursor.read_token()) {
    if (cursor.accept_sequence({"main", "."}) && to_lower(unquote_token(cursor.peek_token())) == name)
      return true;
  }
  return false;
}

bool may_contain_default(const SchemaObject& trigger, const std::string& text) {
  if (!text.empty()) return trigger.sql.find("(" + text + ")") != std::string::npos;
  return has_token(trigger.sql, [](const Token& token, const Token& next) {
    return token.is_any({"(", ",", "="}) && next.is("NULL");
  });
}

std::optional<std::vector<std::string>> find_unique_columns(const SchemaObject& index) {
  if (index.type != "index" || !index.sql.starts_with("CREATE UNIQUE")) return std::nullopt;
  const IndexDefinition definition = parse_index_body(get_index_body(index.sql));
  std::vector<std::string> columns;
  std::ranges::transform(definition.keys, std::back_inserter(columns), &IndexKey::column);
  return definition.predicate.empty() ? std::optional(std::move(columns)) : std::nullopt;
}

bool has_outdated_insert(Schema& schema, const SchemaObject& trigger) {
  try {
    return translate_statement(trigger.sql, parse_statement(trigger.sql), schema, {}, Typing::kLoose)
        .has_outdated_insert;
  } catch (const SqlException&) {
    return false;  // As when a table that it names has been dropped.
  }
}

TriggerTargets find_trigger_targets(const SchemaObject& object, std::string_view table) {
  TriggerTargets targets;
  if (object.type != "trigger") return targets;
  TokenCursor cursor(object.sql);
  skip_to_event(cursor);
  cursor.read_token();
  if (cursor.accept_token("OF") && equals_ignoring_case(object.table_name, table))
    read_names(cursor, targets.columns);
  while (!cursor.is_at_end()) {
    const Token& keyword = cursor.read_token();
    if (!keyword.is_any({"INTO", "UPDATE"})) continue;
    if (cursor.accept_token("OR")) cursor.read_token();
    if (!equals_ignoring_case(unquote_token(cursor.peek_token()), table)) continue;
    cursor.read_token();
    targets.is_written = true;
    if (keyword.is("UPDATE")) continue;
    if (cursor.accept_token("AS")) cursor.read_token();
    if (cursor.accept_token("(")) {
      read_names(cursor, targets.columns);
    } else {
      targets.has_positional_insert = true;
    }
  }
  return targets;
}

std::vector<std::string> list_first_arguments(const SchemaObject& object,
                                              std::initializer_list<std::string_view> functions,
                                              std::string_view terminator) {
  std::vector<std::string> arguments;
  for (TokenCursor cursor(object.sql); !cursor.is_at_end();) {
    if (!cursor.read_token().is_any(functions) || !cursor.accept_token("(")) continue;
    // A JobTarget with types is CAST('types' || ('name') AS BLOB).
    const bool has_types = cursor.peek_token().is("CAST") && cursor.peek_token(3).is("||");
    const size_t offset = has_types ? 5 : 0;
    if (cursor.peek_token(offset).kind == TokenKind::kString &&
        cursor.peek_token(offset + 1).is(has_types ? ")" : terminator)) {
      arguments.push_back(unquote_token(cursor.peek_token(offset)));
    }
  }
  return arguments;
}

}  // namespace quorate::sql
