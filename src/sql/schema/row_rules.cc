#include "sql/schema/row_rules.h"

#include "base/sqlstate.h"
#include "sql/long_changes/row_validation.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/table_storage.h"
#include "sql/writes/reference_check.h"

namespace quorate::sql {
namespace {

bool reads_only_uniform_columns(TransactionContext& context, const RowRule& rule) {
  const CatalogEntry table = get_relation_entry(context, rule.table, {ObjectKind::kTable});
  return !rule.columns.empty() && std::ranges::all_of(rule.columns, [&](const std::string& column) {
    return context.rows.get_uniform_column_oids().contains(get_column_entry(context, table, column).oid);
  });
}

}  // namespace

std::string RowRule::format_source() const {
  return fmt::format("{} AS {}", quote_identifier(table), quote_identifier(row_name));
}

RowRule make_not_null_rule(const std::string& table, const std::string& column) {
  // SQLite would answer IS NULL from a constraint that the column already has.
  return {column, table, table, fmt::format("typeof({}) = 'null'", quote_identifier(column)), {column}};
}

RowRule make_constraint_rule(SchemaCache& schema, const std::string& table,
                             const StoredConstraint& constraint) {
  if (constraint.kind == ConstraintKind::kCheck)
    return {constraint.name, table, table, "NOT " + constraint.condition_sql, constraint.columns};
  const auto is_constraint = [&](const ForeignKey& key) {
    return equals_ignoring_case(key.parent, constraint.referenced_table) &&
           std::ranges::equal(key.columns, constraint.columns, equals_ignoring_case) &&
           (constraint.referenced_columns.empty()
                ? key.refers_to_primary_key
                : std::ranges::equal(key.parent_columns, constraint.referenced_columns,
                                     equals_ignoring_case));
  };
  const std::vector<ForeignKey>& keys = schema.get_traits(table).foreign_keys;
  const auto key = std::ranges::find_if(keys, is_constraint);
  if (key == keys.end())
    throw SqlException(sqlstate::kInternalError,
                       fmt::format(R"(SQLite lacks the foreign key "{}")", constraint.name));
  return {constraint.name,
          table,
          "child",
          format_orphan_condition(schema, table, *key),
          key->columns,
          key->parent,
          key->parent_columns};
}

bool scan_for_violation(TransactionContext& context, const RowRule& rule, bool reads_only_first_row) {
  const std::string source = reads_only_first_row
                                 ? fmt::format("(SELECT * FROM {} LIMIT 1) AS {}",
                                               quote_identifier(rule.table), quote_identifier(rule.row_name))
                                 : rule.format_source();
  return !context.connection
              .run_query(fmt::format("SELECT 1 FROM {} WHERE {} LIMIT 1", source, rule.violation))
              .empty();
}

void validate_rows(TransactionContext& context, const RowRule& rule, const Error& violation) {
  const bool is_uniform = reads_only_uniform_columns(context, rule);
  if (!is_uniform && has_rows(context, rule.table) && try_claim_validation(context, rule, violation)) return;
  if (scan_for_violation(context, rule, is_uniform)) throw SqlException(violation);
}

}  // namespace quorate::sql
