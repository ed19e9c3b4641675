// A block reads the catalog of its snapshot, but must not keep a privilege that has been revoked since.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "dialect/privilege.h"
#include "dialect/syntax/statement.h"

namespace quorate::sql {

struct TransactionContext;

// What one user may do in the newest state that its node has applied.
struct CurrentPrivileges {
  Role role = Role::kReadOnly;
  bool needs_checks = false;  // See UserAccount::needs_privilege_checks.
  // With `needs_checks`: by the OID of each object and column, which a change of its name keeps.
  absl::flat_hash_map<int64_t, Privileges> by_oid;
};

// `context` has the newest snapshot. Throws 28000 if `user` has been dropped.
CurrentPrivileges read_current_privileges(TransactionContext& context, const std::string& user);

// Takes from the user of `context` what `current` lacks. That may be null.
void limit_privileges(TransactionContext& context, std::shared_ptr<const CurrentPrivileges> current);

}  // namespace quorate::sql
