#include "sql/privilege_check.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "sql/schema/definition_support.h"

namespace quorate::sql {

void check_grantee_privileges(TransactionContext& context, ObjectKind kind, const std::string& name,
                              Privileges privileges, const std::string& column) {
  const ObjectAccess& access = context.schema.get_object_access(context.user, kind, name);
  Privileges granted = access.privileges;
  for (const auto& [other, column_privileges] : access.column_privileges) {
    if (column == kAnyColumn || equals_ignoring_case(column, other)) granted |= column_privileges;
  }
  if (access.has_schema_usage && (granted & privileges) != 0) return;
  const QualifiedName parts = split_stored_name(context.schema, name);
  throw SqlException(sqlstate::kInsufficientPrivilege,
                     access.has_schema_usage
                         ? fmt::format("permission denied for {} {}", describe_kind(access.kind), parts.name)
                         : "permission denied for schema " + parts.schema);
}

}  // namespace quorate::sql
