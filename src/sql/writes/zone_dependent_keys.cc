#include "sql/writes/zone_dependent_keys.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/ascii.h"

namespace quorate::sql {
namespace {

void check_key(SchemaCache& schema, const std::string& child_name, const ForeignKey& key) {
  const Table* child = schema.find_table(child_name);
  const Table* parent = schema.find_table(key.parent);
  if (child == nullptr || parent == nullptr) return;
  for (size_t index = 0; index < std::min(key.columns.size(), key.parent_columns.size()); ++index) {
    const TableColumn* column = find_by_name(child->columns, key.columns[index]);
    const TableColumn* parent_column = find_by_name(parent->columns, key.parent_columns[index]);
    if (column == nullptr || parent_column == nullptr) continue;
    if (!std::ranges::is_permutation(std::array{column->type.type, parent_column->type.type},
                                     std::array{Type::kTimestamp, Type::kTimestampTz}))
      continue;
    throw SqlException(Error{
        .sqlstate = sqlstate::kFeatureNotSupported,
        .message = fmt::format(
            R"(the foreign key from "{}" to "{}" joins TIMESTAMP and TIMESTAMPTZ, which is supported only in UTC)",
            child->name, parent->name),
        .hint = "Give both columns one type, or SET TIME ZONE 'UTC'."});
  }
}

}  // namespace

void check_no_zone_dependent_key(SchemaCache& schema, const std::string& table) {
  for (const ForeignKey& key : schema.get_traits(table).foreign_keys) check_key(schema, table, key);
  for (const std::string& child : schema.list_referring_tables(table)) {
    for (const ForeignKey& key : schema.get_traits(child).foreign_keys) {
      if (equals_ignoring_case(key.parent, table)) check_key(schema, child, key);
    }
  }
}

}  // namespace quorate::sql
