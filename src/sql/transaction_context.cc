#include "sql/transaction_context.h"

#include "base/sqlstate.h"
#include "dialect/user.h"

namespace quorate::sql {

void TransactionContext::check_may_write(std::string_view operation, Role required_role) const {
  if (role < required_role) throw make_missing_role_error(operation, required_role, user);
  if (is_read_only || must_refuse_writes) {
    throw SqlException(sqlstate::kReadOnlySqlTransaction,
                       fmt::format("cannot execute {} in a read-only transaction", operation));
  }
  ++write_check_count;
}

}  // namespace quorate::sql
