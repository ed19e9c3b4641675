#include "sql/writes/zone_dependent_keys.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/time_zone.h"
#include "sql/writes/reference_check.h"

namespace quorate::sql {
namespace {

bool joins_types(Schema& schema, const std::string& table, const ForeignKey& key, Type type,
                 Type parent_type) {
  for (size_t index = 0; index < key.columns.size(); ++index) {
    const auto [child, parent] = get_key_types(schema, table, key, index);
    if (child.type == type && parent.type == parent_type) return true;
  }
  return false;
}

}  // namespace

bool needs_utc(SchemaCache& schema, const std::string& table, const ForeignKey& key) {
  // The zone can change between the statements that count a deferred key's violations.
  return joins_types(schema, table, key, Type::kTimestampTz, Type::kTimestamp) ||
         (joins_types(schema, table, key, Type::kTimestamp, Type::kTimestampTz) &&
          (key.cascades_update || schema.get_traits(table).has_deferred_key));
}

void check_zone_dependent_keys(SchemaCache& schema, const std::string& table) {
  std::vector<std::string> children = schema.list_referring_tables(table);
  children.push_back(table);
  for (const std::string& child : children) {
    for (const ForeignKey& key : schema.get_traits(child).foreign_keys) {
      if (child != table && !equals_ignoring_case(key.parent, table)) continue;
      if (!needs_utc(schema, child, key) || get_session_time_zone().is_utc()) continue;
      throw SqlException(Error{
          .sqlstate = sqlstate::kFeatureNotSupported,
          .message = fmt::format(
              R"(the foreign key from "{}" to "{}" joins TIMESTAMP and TIMESTAMPTZ, which is supported only in UTC)",
              child, key.parent),
          .hint = "Give both columns one type, or SET TIME ZONE 'UTC'."});
    }
  }
}

}  // namespace quorate::sql
