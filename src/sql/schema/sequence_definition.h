// Creates and changes sequences. Call these inside Connection::run_as_ddl.
#pragma once

#include "dialect/syntax/token_cursor.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// `cursor` is at the first token of CREATE SEQUENCE.
void create_sequence(TransactionContext& context, TokenCursor& cursor);

// Reads and applies as many options as follow, such as START WITH and OWNED BY.
void apply_sequence_options(TransactionContext& context, CatalogEntry sequence, TokenCursor& cursor,
                            bool is_new);

// Marks the newest sequence of `column` as that of its identity. `options` is empty, or a list in
// parentheses.
void configure_identity(TransactionContext& context, const CatalogEntry& column, std::string_view options);
std::optional<CatalogEntry> find_identity_sequence(TransactionContext& context, const CatalogEntry& column);

// Makes `value` the next one. Unlike setval, a rollback undoes it.
void restart_sequence(TransactionContext& context, const CatalogEntry& sequence, int64_t value);

// Replaces the name in each stored call of nextval and setval.
void rename_sequence_references(TransactionContext& context, const CatalogEntry& sequence,
                                const QualifiedName& new_name);

// Before `sequence` is dropped: with `cascades`, drops the defaults and the views that draw from it, and
// otherwise throws 2BP01 for `change`. It ignores the table or the column `dropped_owner`.
void release_sequence(TransactionContext& context, const CatalogEntry& sequence, std::string_view change,
                      bool cascades, const CatalogEntry* dropped_owner = nullptr);

}  // namespace quorate::sql
