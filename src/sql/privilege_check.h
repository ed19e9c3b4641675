// Enforces what GRANT and REVOKE have stored. Plans are shared between users, so each execution is checked.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

void check_grantee_privileges(TransactionContext& context, ObjectKind kind, const std::string& name,
                              Privileges privileges, const std::string& column = "");

// Throws 42501 unless the user has one of `privileges` on the object, and USAGE on its schema. kTable stands
// for any relation. An object without an entry in the catalog, such as quorate_jobs, needs none.
inline void check_privileges(TransactionContext& context, ObjectKind kind, const std::string& name,
                             Privileges privileges) {
  if (context.needs_privilege_checks) [[unlikely]]
    check_grantee_privileges(context, kind, name, privileges);
}

inline void check_accesses(TransactionContext& context, std::span<const RelationAccess> accesses) {
  if (!context.needs_privilege_checks) [[likely]]
    return;
  for (const auto& [relation, privilege, column] : accesses)
    check_grantee_privileges(context, privilege == kExecute ? ObjectKind::kFunction : ObjectKind::kTable,
                             relation, privilege, column);
}

}  // namespace quorate::sql
