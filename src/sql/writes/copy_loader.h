// Loads the rows of COPY FROM. Each row is normally an INSERT of its own. Rows of a table that refers to
// itself are loaded by one INSERT, since SQLite checks foreign keys at the end of each statement.
#pragma once

#include "sql/compiled_statement.h"

namespace quorate::sql {

void register_copy_function(TransactionContext& context);

// `insert` is the translation of the COPY. Returns the number of rows.
uint64_t load_copy_rows(TransactionContext& context, CompiledStatement& insert, const CopyDetails& copy,
                        std::string_view data);
// The same for rows from append_load_row, each of which must find its parents before it.
uint64_t load_encoded_rows(TransactionContext& context, CompiledStatement& insert, const CopyDetails& copy,
                           std::string_view rows);

}  // namespace quorate::sql
