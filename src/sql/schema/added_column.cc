#include "sql/schema/added_column.h"

#include <absl/strings/escaping.h>

#include <cmath>

#include "base/sqlstate.h"
#include "dialect/signatures/volatility.h"
#include "sql/schema/constraint_change.h"
#include "sql/schema/definition_checks.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/row_rules.h"
#include "sql/schema/table_rewrite.h"
#include "sql/schema/table_storage.h"
#include "sqlite/sqlite_error.h"

namespace quorate::sql {
namespace {

std::string format_literal(const Value& value) {
  return std::visit(
      Overloaded{[](Null) { return std::string("NULL"); },
                 [](int64_t number) { return fmt::to_string(number); },
                 [](double number) {
                   return std::isinf(number) ? std::string(number < 0 ? "-9e999" : "9e999")
                                             : fmt::format("{:.17e}", number);
                 },
                 [](const std::string& text) { return quote_literal(text); },
                 [](const Blob& blob) { return fmt::format("x'{}'", absl::BytesToHexString(blob.bytes)); }},
      value);
}

// The expression may end in a line comment.
std::string enclose_default(const TableColumn& column) {
  return fmt::format("({}\n)", column.default_expression);
}

// Stores the default's value once, in the table's text.
void assign_uniform_value(TransactionContext& context, const std::string& table, const TableColumn& column) {
  if (column.default_expression.empty()) return;
  // PostgreSQL evaluates it even if there is no row.
  const Value value = context.connection.run_query("SELECT " + enclose_default(column)).at(0).at(0);
  const auto is_assigned = [&] {
    const std::vector<Row> rows =
        context.connection.run_query(fmt::format("SELECT {} IS ?1 FROM {} LIMIT 1",
                                                 quote_identifier(column.name), quote_identifier(table)),
                                     {value});
    return rows.empty() || rows[0][0] == Value(int64_t{1});
  };
  if (is_assigned()) return;  // SQLite evaluates a literal by itself.
  const auto* text = std::get_if<std::string>(&value);
  if (text == nullptr || !contains_character(*text, '\0')) {
    StoredTable definition = load_stored_table(context, table);
    definition.columns.back().missing_sql = format_literal(value);
    write_stored_table(context, definition);
  }
  // SQLite may round the literal of a double differently.
  if (is_assigned()) return;
  run_unchecked_write(context, table,
                      fmt::format("UPDATE OR ABORT {} NOT INDEXED SET {} = {}", quote_identifier(table),
                                  quote_identifier(column.name), enclose_default(column)));
}

void assign_computed_values(TransactionContext& context, const std::string& table, const TableColumn& column,
                            TableRewrite& rewrite) {
  StoredTable definition = load_stored_table(context, table);
  if ((column.is_generated && !definition.columns.back().is_stored) || !has_rows(context, table)) return;
  rewrite.replace_definition(std::move(definition), column.name);
}

void check_rows(TransactionContext& context, const SchemaObject& old_table, const TableColumn& column) {
  const std::string& table = old_table.name;
  const auto is_violated = [&](const RowRule& rule) {
    return scan_for_violation(context, rule, has_uniform_values(context, column) && rule.columns.size() == 1);
  };
  const auto throw_violation = [&](const char* code, std::string_view constraint) {
    throw SqlException(code, fmt::format(R"({} constraint of column "{}" is violated by some row)",
                                         constraint, column.name));
  };
  if (column.is_not_null && is_violated(make_not_null_rule(table, column.name)))
    throw_violation(sqlstate::kNotNullViolation, "not-null");
  const std::vector<StoredConstraint> old_constraints = parse_stored_table(old_table.sql).constraints;
  for (const StoredConstraint& constraint : load_stored_table(context, table).constraints) {
    if (constraint.kind != ConstraintKind::kCheck ||
        std::ranges::count(old_constraints, constraint.sql, &StoredConstraint::sql) != 0)
      continue;
    const RowRule rule = make_constraint_rule(context.schema, table, constraint);
    if (constraint.has_column(column.name) ? is_violated(rule) : scan_for_violation(context, rule))
      throw_violation(sqlstate::kCheckViolation, "check");
  }
}

void check_references(TransactionContext& context, const std::string& table, const TableColumn& column) {
  if (!column.is_generated && column.default_expression.empty()) return;
  for (const StoredConstraint& key : load_stored_table(context, table).constraints) {
    if (key.kind == ConstraintKind::kForeignKey && key.has_column(column.name) &&
        scan_for_violation(context, make_constraint_rule(context.schema, table, key),
                           has_uniform_values(context, column)))
      throw_sqlite_error(SQLITE_CONSTRAINT_FOREIGNKEY, "FOREIGN KEY constraint failed");
  }
}

}  // namespace

bool has_uniform_values(TransactionContext& context, const TableColumn& column) {
  return !column.is_generated &&
         find_volatility(column.default_expression, context.schema) == Volatility::kNone;
}

void complete_added_column(TransactionContext& context, const SchemaObject& old_table,
                           std::span<const ForeignKey> earlier_keys, const std::string& added_keys) {
  const std::string& table = old_table.name;
  check_new_object(context, old_table);
  const TableColumn column = context.schema.find_table(table)->columns.back();
  TableRewrite rewrite(context);
  if (has_uniform_values(context, column)) {
    assign_uniform_value(context, table, column);
  } else {
    assign_computed_values(context, table, column, rewrite);
  }
  check_rows(context, old_table, column);
  if (!added_keys.empty()) append_constraints(context, table, added_keys);
  check_foreign_keys(context, table, earlier_keys);
  rewrite.finish();
  check_references(context, table, column);
}

}  // namespace quorate::sql
