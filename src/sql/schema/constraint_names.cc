#include "sql/schema/constraint_names.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>

#include "base/sqlstate.h"
#include "dialect/catalog/domains.h"
#include "dialect/resolve/scope.h"
#include "sqlite/sqlite_error.h"

namespace quorate::sql {
namespace {

// Returns the constraints of `keys` for which `is_match` holds.
std::vector<std::string> list_matches(const TableKeys& keys,
                                      absl::FunctionRef<bool(const StoredConstraint&)> is_match) {
  std::vector<std::string> names;
  for (const StoredConstraint& constraint : keys.table.constraints) {
    if (is_match(constraint)) names.push_back(constraint.name);
  }
  return names;
}

bool has_columns(const StoredConstraint& constraint, const std::string& list) {
  return absl::EqualsIgnoreCase(absl::StrJoin(constraint.columns, ", "), list);
}

// SQLite gives the table and columns, or else the name of an index on expressions.
void name_unique_constraint(SchemaCache& schema, Error& error) {
  const TableKeys& keys = schema.get_table_keys(error.table.empty() ? error.constraint : error.table);
  const std::string index_name = split_stored_name(schema, error.constraint).name;
  const std::vector<std::string> names = list_matches(keys, [&](const StoredConstraint& key) {
    return key.is_key() && (error.table.empty() ? absl::EqualsIgnoreCase(key.name, index_name)
                                                : has_columns(key, error.column));
  });
  if (names.empty()) return;
  // Prisma reads the columns from here. SQLite does not report their values.
  if (!error.table.empty()) error.detail = "Key (" + error.column + ") already exists.";
  error.table = keys.name;
  error.constraint = names.front();
}

// SQLite gives the constraint's name, or else its expression.
void name_check_constraint(SchemaCache& schema, std::span<const std::string> written_tables, Error& error) {
  for (const std::string& table : written_tables) {
    const TableKeys& keys = schema.get_table_keys(table);
    const std::vector<std::string> names = list_matches(keys, [&](const StoredConstraint& check) {
      const std::string_view condition = check.condition_sql;
      return check.kind == ConstraintKind::kCheck &&
             (absl::EqualsIgnoreCase(check.name, error.constraint) ||
              strip_whitespace(condition.substr(1, condition.size() - 2)) == error.constraint);
    });
    if (names.empty()) continue;
    error.table = keys.name;
    error.constraint = names.front();
    return;
  }
  if (written_tables.size() == 1) error.table = written_tables.front();
}

// SQLite gives the table and columns: see patches/sqlite/violated-key.patch. Several keys can share those.
void name_foreign_key(const TableKeys& keys, Error& error) {
  const std::string columns = std::exchange(error.column, {});
  if (keys.name.empty()) return;
  error.table = keys.name;
  const std::vector<std::string> names = list_matches(keys, [&](const StoredConstraint& key) {
    return key.kind == ConstraintKind::kForeignKey && has_columns(key, columns);
  });
  if (names.size() == 1) error.constraint = names.front();
}

void name_column(const TableKeys& keys, Error& error) {
  if (keys.name.empty()) return;
  error.table = keys.name;
  if (const StoredColumn* column = find_by_name(keys.table.columns, error.column))
    error.column = column->name;
}

}  // namespace

void add_constraint_names(SchemaCache& schema, std::span<const std::string> written_tables, Error& error) {
  if (error.sqlstate == sqlstate::kUniqueViolation) {
    name_unique_constraint(schema, error);
  } else if (error.sqlstate == sqlstate::kCheckViolation && is_hidden_check(error.constraint)) {
    error = make_domain_violation(error.constraint);
  } else if (error.sqlstate == sqlstate::kCheckViolation) {
    name_check_constraint(schema, written_tables, error);
  } else if (error.sqlstate == sqlstate::kForeignKeyViolation || error.sqlstate == kRestrictViolation) {
    name_foreign_key(schema.get_table_keys(error.table), error);
  } else if (error.sqlstate == sqlstate::kNotNullViolation) {
    name_column(schema.get_table_keys(error.table), error);
  }
}

}  // namespace quorate::sql
