#include "sql/transaction_context.h"

#include "base/sqlstate.h"

namespace quorate::sql {

void TransactionContext::check_may_write(std::string_view operation, Role required_role) const {
  if (role < required_role) {
    throw SqlException(sqlstate::kInsufficientPrivilege,
                       fmt::format("permission denied: {} needs the role {}, which user \"{}\" lacks",
                                   operation, required_role == Role::kAdmin ? "admin" : "read_write", user));
  }
  if (is_read_only || must_refuse_writes) {
    throw SqlException(sqlstate::kReadOnlySqlTransaction,
                       fmt::format("cannot execute {} in a read-only transaction", operation));
  }
  ++write_check_count;
}

}  // namespace quorate::sql
