#include "sql/current_privileges.h"

#include "dialect/user.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

CurrentPrivileges read_current_privileges(TransactionContext& context, const std::string& user) {
  using enum ObjectKind;
  const UserAccount* account = context.schema.find_user(user);
  if (account == nullptr) throw make_missing_user_error(user);
  CurrentPrivileges current{account->role, account->needs_privilege_checks};
  if (!current.needs_checks) return current;
  CatalogStore& store = context.schema.get_store();
  const Grantee grantee =
      make_grantee(store.find_entry({kUser}, user).value(), current.role, store.list_children(0, kUser));
  // This schema has no entry until it is changed.
  current.by_oid[kPublicSchemaOid] = get_privileges({kPublicSchemaOid, kSchema}, grantee);
  for (const CatalogEntry& entry : store.list_entries()) {
    if (const Privileges privileges = get_privileges(entry, grantee);
        privileges != 0 || entry.kind != kColumn)
      current.by_oid[entry.oid] = privileges;
  }
  return current;
}

void limit_privileges(TransactionContext& context, std::shared_ptr<const CurrentPrivileges> current) {
  if (current == nullptr) return;
  context.role = std::min(context.role, current->role);
  context.needs_privilege_checks |= current->needs_checks;
  context.current_privileges = std::move(current);
}

}  // namespace quorate::sql
