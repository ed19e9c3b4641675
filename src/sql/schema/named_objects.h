// The statements that change only the catalog. Call these inside Connection::run_as_ddl, with `cursor` at the
// statement's first token.
#pragma once

#include "dialect/syntax/token_cursor.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

void create_schema(TransactionContext& context, TokenCursor& cursor);
void alter_schema(TransactionContext& context, TokenCursor& cursor);
void alter_procedure(TransactionContext& context, TokenCursor& cursor);
void create_enum(TransactionContext& context, TokenCursor& cursor);
void alter_enum(TransactionContext& context, TokenCursor& cursor);
void create_extension(TransactionContext& context, TokenCursor& cursor);
// A cluster has one database. CREATE succeeds for its name while it is empty, so that a tool which starts by
// creating the database can go on. DROP never removes anything.
void create_database(TransactionContext& context, TokenCursor& cursor);
void drop_database(TransactionContext& context, TokenCursor& cursor);
void set_comment(TransactionContext& context, TokenCursor& cursor);

}  // namespace quorate::sql
