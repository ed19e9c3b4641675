#include "sql/schema/constraint_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_join.h>

#include <set>

#include "base/sqlstate.h"
#include "sqlite/sqlite_error.h"

namespace quorate::sql {
namespace {

bool contains_table(std::span<const std::string> tables, const std::string& name) {
  return std::ranges::any_of(tables,
                             [&](const std::string& table) { return absl::EqualsIgnoreCase(table, name); });
}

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

// SQLite only counts violations, so the constraint is known only if the writes can violate just one.
void name_foreign_key(SchemaCache& schema, std::span<const std::string> written_tables, Error& error) {
  std::set<std::string> table_names;
  for (const std::string& name : written_tables) {
    table_names.insert(absl::AsciiStrToLower(name));
    for (const std::string& child : schema.list_referring_tables(name))
      table_names.insert(absl::AsciiStrToLower(child));
  }
  std::vector<std::pair<const CatalogClass*, const CatalogDefinition*>> candidates;
  for (const std::string& name : table_names) {
    const std::vector<CatalogClass>& classes = schema.get_table_classes(name);
    if (classes.empty()) continue;
    const CatalogClass& table = classes.front();
    for (const CatalogDefinition& key : table.foreign_keys) {
      if (contains_table(written_tables, table.name) ||
          contains_table(written_tables, key.referenced_table)) {
        if (!candidates.empty() && candidates.front().first != &table) return;
        candidates.emplace_back(&table, &key);
      }
    }
  }
  if (candidates.empty()) return;
  error.table = candidates.front().first->name;
  if (candidates.size() == 1) error.constraint = candidates.front().second->name;
}

}  // namespace

void add_constraint_names(SchemaCache& schema, std::span<const std::string> written_tables, Error& error) {
  if (error.sqlstate == sqlstate::kUniqueViolation) {
    name_unique_constraint(schema.get_table_classes(error.table.empty() ? error.constraint : error.table),
                           error);
  } else if (error.sqlstate == sqlstate::kCheckViolation) {
    name_check_constraint(schema, written_tables, error);
  } else if (error.sqlstate == sqlstate::kForeignKeyViolation || error.sqlstate == kRestrictViolation) {
    name_foreign_key(schema, written_tables, error);
  }
}

}  // namespace quorate::sql
