// nextval, setval and pg_get_serial_sequence.
//
// A sequence's values come from a counter of the Environment, which never decreases and of which nodes cache
// blocks. So setval leaves that counter alone: it points the sequence at a new one, with an offset. The
// pointer is stored as a schema change, which makes every node drop what it has cached about the sequence.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

void register_sequence_functions(TransactionContext& context);

// Stores `context.changed_sequences`. Call it when the statement that called setval has ended.
void store_changed_sequences(TransactionContext& context);

// As in PostgreSQL, a rollback keeps the effect of setval. Call the first function after ROLLBACK TO. The
// second returns a statement for each changed sequence, to run after ROLLBACK. It fails with 42P01 if the
// rollback has removed the sequence.
void restore_changed_sequences(TransactionContext& context);
std::vector<Statement> list_sequence_updates(const TransactionContext& context);

}  // namespace quorate::sql
