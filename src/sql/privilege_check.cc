#include "sql/privilege_check.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "sql/current_privileges.h"
#include "sql/schema/definition_support.h"

namespace quorate::sql {
namespace {

// Removes from `access`, which is that of a block's snapshot, what has been revoked since.
ObjectAccess limit_access(ObjectAccess access, const CurrentPrivileges& current, const std::string& name) {
  if (!current.by_oid.contains(access.oid)) {
    throw SqlException(Error{.sqlstate = sqlstate::kSerializationFailure,
                             .message = fmt::format("a concurrent transaction has dropped {} {}",
                                                    describe_kind(access.kind), name),
                             .hint = "Retry the transaction."});
  }
  const auto get_current = [&](int64_t oid) {
    const auto found = current.by_oid.find(oid);
    return found != current.by_oid.end() ? found->second : 0;
  };
  access.privileges &= get_current(access.oid);
  access.has_schema_usage &= (get_current(access.schema_oid) & kUsage) != 0;
  for (auto& [column_name, column] : access.columns)
    column.privileges &= get_current(access.oid) | get_current(column.oid);
  return access;
}

void check_access(TransactionContext& context, const ObjectAccess& access, const std::string& name,
                  Privileges privileges, const std::string& column) {
  Privileges granted = access.privileges;
  for (const auto& [other_name, other] : access.columns) {
    if (column == kAnyColumn || equals_ignoring_case(column, other_name)) granted |= other.privileges;
  }
  if (access.has_schema_usage && (granted & privileges) != 0) return;
  const QualifiedName parts = split_stored_name(context.schema, name);
  throw SqlException(sqlstate::kInsufficientPrivilege,
                     access.has_schema_usage
                         ? fmt::format("permission denied for {} {}", describe_kind(access.kind), parts.name)
                         : "permission denied for schema " + parts.schema);
}

}  // namespace

void check_grantee_privileges(TransactionContext& context, ObjectKind kind, const std::string& name,
                              Privileges privileges, const std::string& column) {
  const ObjectAccess& access = context.schema.get_object_access(context.user, kind, name);
  check_access(context, access, name, privileges, column);
  // The block may have created a temporary object itself, under an OID that another object has got since.
  if (const CurrentPrivileges* current = context.current_privileges.get();
      current != nullptr && current->needs_checks && access.oid != 0 && !is_temporary_object(name))
      [[unlikely]]
    check_access(context, limit_access(access, *current, name), name, privileges, column);
}

void check_temporary_access(const TransactionContext& context, std::string_view name) {
  const std::string_view schema = name.substr(0, name.find('.'));
  if (schema == context.temporary_schema) return;
  throw SqlException(Error{.sqlstate = sqlstate::kInsufficientPrivilege,
                           .message = fmt::format("permission denied for schema {}", schema),
                           .detail = "A temporary object belongs to the session that has created it."});
}

void check_may_restart_sequences(TransactionContext& context, const CatalogEntry& table) {
  using enum ObjectKind;
  if (!context.needs_privilege_checks) return;
  CatalogStore& store = context.schema.get_store();
  const Grantee grantee = make_grantee(store.find_entry({kUser}, context.user).value(), context.role,
                                       store.list_children(0, kUser));
  if (std::ranges::count(grantee.oids, get_owner_oid(table)) != 0) return;
  const std::vector<CatalogEntry> sequences = store.list_children(table.oid, kSequence);
  if (!grantee.has_grants_only) {
    for (const CatalogEntry& sequence : sequences)
      check_privileges(context, kSequence, sequence.name, kUpdate);
  } else if (!sequences.empty() ||
             (context.schema.find_table("sqlite_sequence") != nullptr &&
              !context.connection
                   .run_query("SELECT 1 FROM sqlite_sequence WHERE name = ?1 COLLATE NOCASE", {table.name})
                   .empty())) {
    throw SqlException(sqlstate::kInsufficientPrivilege,
                       fmt::format("must be owner of table {} to restart its sequences", table.name));
  }
}

std::string remove_unusable_schemas(TransactionContext& context, std::string_view path) {
  if (!context.needs_privilege_checks) return std::string(path);
  std::vector<std::string> names = parse_search_path(path, "");
  const auto is_unusable = [&](const std::string& name) {
    return (context.schema.get_object_access(context.user, ObjectKind::kSchema, name).privileges & kUsage) ==
           0;
  };
  if (std::erase_if(names, is_unusable) == 0) return std::string(path);
  if (names.empty()) names.emplace_back();
  for (std::string& name : names) name = quote_identifier(name);
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace quorate::sql
