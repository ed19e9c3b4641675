// nextval, setval, currval, lastval and pg_get_serial_sequence.
//
// A sequence's values come from a counter of the Environment, which never decreases and of which nodes cache
// blocks. So setval leaves that counter alone: it points the sequence at a new one, with an offset. The
// pointer is stored as a schema change, which makes every node drop what it has cached about the sequence.
//
// In a transaction block, the node commits that change at once, as a command of its own. So, as in
// PostgreSQL, other sessions continue from it, and no rollback undoes it. The block uses the same new
// counter.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

void register_sequence_functions(TransactionContext& context);

// Call before each statement of a local block. Its later keys for these tables will exceed all that it can
// see.
void record_queried_tables(TransactionContext& context, std::span<const std::string> tables);

// The offset of a new counter whose first draw gives `value`.
int64_t get_restart_offset(int64_t value, const SequenceOptions& options);
// The offset of a new counter that continues behind all values that have been drawn, or that nodes have
// reserved. It is outside the sequence's range if its first value is next.
int64_t read_last_offset(TransactionContext& context, const std::string& first_counter);

// Points each sequence at its new counter, in the running transaction.
void write_sequence_states(TransactionContext& context, const SequenceChanges& states);

// Stores `context.sequences.changed`. Call it when the statement that called setval has ended.
void store_changed_sequences(TransactionContext& context);

// The part of that which writes nothing, for a statement that has failed. Returns the states to be stored.
SequenceChanges accept_changed_sequences(TransactionContext& context);

// Keeps the effect of setval although its command or job has failed, in a new SQLite transaction.
void commit_sequences_after_rollback(TransactionContext& context);

// As in PostgreSQL, ROLLBACK TO keeps the effect of setval. Call it afterwards.
void restore_changed_sequences(TransactionContext& context);

// A statement for each change that the local block has made, to be committed before the client sees the
// result. It fails with 42P01 if the block has created the sequence, and with 40001 if another setval or
// the block's request ID has committed meanwhile.
std::vector<Statement> list_sequence_updates(const TransactionContext& context);
// Call after ROLLBACK TO. Throws 0A000 if it has undone the request ID that keeps a retry from repeating one
// of those statements.
void check_updates_keep_request_ids(const TransactionContext& context);

// Makes the replay of a block draw from the counters that the block saw, and not repeat those statements.
void prepare_sequence_replay(TransactionContext& context, std::span<const Statement> statements);
// Call after each replayed statement. Returns whether it has called setval as it did in the block.
bool finish_sequence_replay(TransactionContext& context, const Expectation& expectation);

}  // namespace quorate::sql
