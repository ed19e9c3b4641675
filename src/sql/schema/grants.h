// The statements that change privileges. Call these inside Connection::run_as_ddl.
#pragma once

#include "dialect/syntax/token_cursor.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// GRANT or REVOKE, of privileges or of membership in a role. `cursor` is at the statement's first token.
void change_privileges(TransactionContext& context, TokenCursor& cursor);
void alter_default_privileges(TransactionContext& context, TokenCursor& cursor);
// Applies those to the objects that have been created since CatalogStore::read_next_oid gave `first_oid`.
void apply_default_privileges(TransactionContext& context, int64_t first_oid);

// Gives `user` the former owner's privileges on the object and on its sequences, and stores `object`. An
// object of admin ignores a name that no user has, so that a dump loads without the users of its source.
void set_owner(TransactionContext& context, CatalogEntry& object, const std::string& user);
// Reads and applies "OWNER TO name", if that is next.
bool accept_owner_change(TransactionContext& context, CatalogEntry& object, TokenCursor& cursor);

}  // namespace quorate::sql
