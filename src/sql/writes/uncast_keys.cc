#include "sql/writes/uncast_keys.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"
#include "sql/schema/schema_cache.h"

namespace quorate::sql {

void UncastKey::check_value(Value value) const {
  const auto* text = std::get_if<std::string>(&value);
  if (text == nullptr) return;
  if (type == Type::kChar) {
    if (!text->ends_with(' ')) return;
  } else {
    // The result is text if the parent's form cannot hold the value, and would match a rounded one.
    convert_value(value, Type::kNumeric);
    if (!std::holds_alternative<std::string>(value)) return;
  }
  throw SqlException(Error{
      .sqlstate = sqlstate::kFeatureNotSupported,
      .message = fmt::format(
          R"(the foreign key of column "{}" of table "{}" would need a cast for this value)", column, table),
      .hint = "Create the table again, with the type of the referenced column."});
}

std::optional<UncastKey> find_uncast_key(Connection& connection, const std::string& table,
                                         const std::string& column, const DeclaredType& type) {
  if (type.type != Type::kChar && !type.is_exact) return std::nullopt;
  for (const ForeignKey& key : load_foreign_keys(connection, table)) {
    const size_t index = std::ranges::find(key.columns, column) - key.columns.begin();
    if (index >= std::min(key.columns.size(), key.parent_columns.size())) continue;
    for (const Row& row : run_pragma(connection, "table_xinfo", key.parent)) {
      if (!equals_ignoring_case(get_text(row[kColumnName]), key.parent_columns[index])) continue;
      const DeclaredType parent = parse_declared_type(get_text(row[kColumnType]));
      if (type.is_exact ? is_number_type(parent.type) && !parent.is_exact
                        : key.cascades_update && parent.type != Type::kChar)
        return UncastKey{table, column, type.type};
    }
  }
  return std::nullopt;
}

}  // namespace quorate::sql
