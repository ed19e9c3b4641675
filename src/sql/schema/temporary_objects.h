// A temporary object is an ordinary, replicated one in a schema that only its session searches. The schema's
// name is kTemporarySchemaPrefix and "<node>_<random number>". The front end drops it after the session's
// end. See journal/temporary-tables.md.
#pragma once

#include "sql/plan_cache.h"

namespace quorate::sql {

// Whether the role read_write suffices for the schema change `plan`, because it concerns only the session's
// temporary tables.
bool changes_only_temporary_tables(TransactionContext& context, const StatementPlan& plan);

// Call these two around each schema change, inside Connection::run_as_ddl. The first creates the session's
// schema if the statement needs it.
void prepare_temporary_schema(TransactionContext& context, const StatementPlan& plan);
// `first_oid` is the lowest that an object of the statement can have.
void complete_temporary_object(TransactionContext& context, const StatementPlan& plan, int64_t first_oid);

// Call before the commit of a transaction that has changed the schema.
void drop_transaction_tables(TransactionContext& context);

}  // namespace quorate::sql
