#include "sql/schema/constraint_names.h"

#include <absl/strings/match.h>
#include <absl/strings/str_join.h>

#include "base/sqlstate.h"
#include "dialect/resolve/scope.h"
#include "sqlite/sqlite_error.h"

namespace quorate::sql {
namespace {

std::string join_column_names(const CatalogClass& index) {
  return absl::StrJoin(index.columns, ", ",
                       [](std::string* output, const CatalogColumn& column) { *output += column.name; });
}

// SQLite gives the table and columns, or else the name of an index on expressions.
void name_unique_constraint(std::span<const CatalogClass> classes, Error& error) {
  for (const CatalogClass& index : classes) {
    const bool is_match = error.table.empty()
                              ? absl::EqualsIgnoreCase(index.name, error.constraint)
                              : absl::EqualsIgnoreCase(index.table_name, error.table) &&
                                    absl::EqualsIgnoreCase(join_column_names(index), error.column);
    if (index.is_unique && is_match) {
      error.table = index.table_name;
      error.constraint = index.name;
      return;
    }
  }
}

// SQLite gives the constraint's name, or else its expression.
void name_check_constraint(SchemaCache& schema, std::span<const std::string> written_tables, Error& error) {
  for (const std::string& name : written_tables) {
    const std::vector<CatalogClass>& classes = schema.get_table_classes(name);
    if (classes.empty()) continue;
    const CatalogClass& table = classes.front();
    for (const CatalogDefinition& check : table.checks) {
      if (absl::EqualsIgnoreCase(check.name, error.constraint) ||
          check.text == fmt::format("CHECK ({})", error.constraint)) {
        error.table = table.name;
        error.constraint = check.name;
        return;
      }
    }
  }
  if (written_tables.size() == 1) error.table = written_tables.front();
}

// SQLite gives the table and columns: see patches/sqlite/violated-key.patch. Several keys can share those.
void name_foreign_key(std::span<const CatalogClass> classes, Error& error) {
  const std::string prefix = fmt::format("FOREIGN KEY ({}) ", std::exchange(error.column, {}));
  if (classes.empty()) return;
  error.table = classes.front().name;
  const auto has_columns = [&](const CatalogDefinition& key) {
    return absl::StartsWithIgnoreCase(key.text, prefix);
  };
  const std::vector<CatalogDefinition>& keys = classes.front().foreign_keys;
  if (std::ranges::count_if(keys, has_columns) == 1)
    error.constraint = std::ranges::find_if(keys, has_columns)->name;
}

void name_column(std::span<const CatalogClass> classes, Error& error) {
  if (classes.empty()) return;
  error.table = classes.front().name;
  if (const CatalogColumn* column = find_by_name(classes.front().columns, error.column))
    error.column = column->name;
}

}  // namespace

void add_constraint_names(SchemaCache& schema, std::span<const std::string> written_tables, Error& error) {
  if (error.sqlstate == sqlstate::kUniqueViolation) {
    name_unique_constraint(schema.get_table_classes(error.table.empty() ? error.constraint : error.table),
                           error);
  } else if (error.sqlstate == sqlstate::kCheckViolation) {
    name_check_constraint(schema, written_tables, error);
  } else if (error.sqlstate == sqlstate::kForeignKeyViolation || error.sqlstate == kRestrictViolation) {
    name_foreign_key(schema.get_table_classes(error.table), error);
  } else if (error.sqlstate == sqlstate::kNotNullViolation) {
    name_column(schema.get_table_classes(error.table), error);
  }
}

}  // namespace quorate::sql
