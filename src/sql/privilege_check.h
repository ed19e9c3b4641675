// Enforces what GRANT and REVOKE have stored, and keeps sessions from each other's temporary objects. Plans
// are shared between users and sessions, so each execution is checked.
#pragma once

#include "dialect/syntax/search_path.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

void check_grantee_privileges(TransactionContext& context, ObjectKind kind, const std::string& name,
                              Privileges privileges, const std::string& column = "");

// A table of the schema public may have the prefix of a temporary schema too.
inline bool is_temporary_object(std::string_view stored_name) {
  return is_temporary_name(stored_name) && stored_name.find('.') != std::string_view::npos;
}

// Throws 42501 unless the temporary object of this stored name belongs to the running statement's
// session.
void check_temporary_access(const TransactionContext& context, std::string_view name);

// Throws 42501 unless the user has one of `privileges` on the object, and USAGE on its schema. kTable stands
// for any relation. An object without an entry in the catalog, such as quorate_jobs, needs none.
inline void check_privileges(TransactionContext& context, ObjectKind kind, const std::string& name,
                             Privileges privileges) {
  if (is_temporary_object(name)) [[unlikely]]
    check_temporary_access(context, name);
  if (context.needs_privilege_checks) [[unlikely]]
    check_grantee_privileges(context, kind, name, privileges);
}

inline void check_accesses(TransactionContext& context, std::span<const RelationAccess> accesses) {
  for (const auto& [relation, privilege, column] : accesses) {
    // An admin's schema change defines the dependent views of all sessions again.
    if (is_temporary_object(relation) &&
        !(context.role == Role::kAdmin && context.connection.is_running_ddl())) [[unlikely]]
      check_temporary_access(context, relation);
    if (context.needs_privilege_checks) [[unlikely]] {
      check_grantee_privileges(context, privilege == kExecute ? ObjectKind::kFunction : ObjectKind::kTable,
                               relation, privilege, column);
    }
  }
}

// Throws 42501 unless the user owns `table`, or has a role that lets it set the table's sequences.
void check_may_restart_sequences(TransactionContext& context, const CatalogEntry& table);

// Returns the search path `path` without the schemas on which the user lacks USAGE.
std::string remove_unusable_schemas(TransactionContext& context, std::string_view path);

}  // namespace quorate::sql
