// CREATE USER, ALTER USER and DROP USER. Call these inside Connection::run_as_ddl.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

void create_user(TransactionContext& context, const UserDetails& user);
// An empty `user.name` stands for CURRENT_USER.
void alter_user(TransactionContext& context, UserDetails user);
// Also removes its grants and memberships.
void drop_user(TransactionContext& context, const UserDetails& user);

}  // namespace quorate::sql
