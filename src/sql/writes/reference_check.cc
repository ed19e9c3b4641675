#include "sql/writes/reference_check.h"

#include <fmt/format.h>

#include "dialect/functions/key_casts.h"
#include "dialect/resolve/scope.h"

namespace quorate::sql {

std::pair<DeclaredType, DeclaredType> get_key_types(Schema& schema, const std::string& table,
                                                    const ForeignKey& key, size_t index) {
  const auto get_type = [&](const std::string& name, const std::vector<std::string>& columns) {
    const Table* definition = schema.find_table(name);
    const TableColumn* column = definition != nullptr && index < columns.size()
                                    ? find_by_name(definition->columns, columns[index])
                                    : nullptr;
    return column != nullptr ? column->type : DeclaredType();
  };
  return {get_type(table, key.columns), get_type(key.parent, key.parent_columns)};
}

std::string format_orphan_condition(Schema& schema, const std::string& table, const ForeignKey& key) {
  if (key.parent_columns.size() != key.columns.size()) return "0";
  std::string condition;
  std::vector<std::string> matches;
  for (size_t index = 0; index < key.columns.size(); ++index) {
    const std::string column = "child." + quote_identifier(key.columns[index]);
    condition += column + " NOT NULL AND ";
    const auto [type, parent_type] = get_key_types(schema, table, key, index);
    const char* cast = find_key_cast(type, parent_type);
    const char* optional_cast = find_optional_cast(type, parent_type);
    matches.push_back("parent." + quote_identifier(key.parent_columns[index]) +
                      (optional_cast != nullptr
                           ? fmt::format(" IN (+{0}, {1}({0}))", column, optional_cast)
                           : fmt::format(" = {}({})", cast != nullptr ? cast : "+", column)));
  }
  return fmt::format("{}NOT EXISTS (SELECT 1 FROM {} parent WHERE {})", condition,
                     quote_identifier(key.parent), fmt::join(matches, " AND "));
}

std::string format_orphan_query(SchemaCache& schema, const std::string& table,
                                const std::function<bool(const ForeignKey&)>& is_checked,
                                std::string_view condition) {
  std::string conditions = "0";
  for (const ForeignKey& key : schema.get_traits(table).foreign_keys) {
    if (is_checked(key)) conditions += " OR " + format_orphan_condition(schema, table, key);
  }
  if (!condition.empty()) conditions = fmt::format("{} AND ({})", condition, conditions);
  return fmt::format("SELECT 1 FROM {} child WHERE {} LIMIT 1", quote_identifier(table), conditions);
}

}  // namespace quorate::sql
