// Translates definitions within a migration's transaction. The functions throw SqlException.
#pragma once

#include <map>

#include "sql/schema/table_expressions.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

// Whether `error` is this node's own trouble, which other nodes may not have.
bool is_local_error(const Error& error);

// Uses Typing::kLoose if PostgreSQL's rules refuse `source`.
std::string translate_definition(TransactionContext& context, const std::string& source);

// Returns the parenthesized translation of `source`, as the clause `expression` of `table`.
std::string translate_table_expression(TransactionContext& context, const Table& table,
                                       const TableExpression& expression, std::string_view source);

// Throws if a row of `table` violates the translated `condition`.
void check_rows(TransactionContext& context, const std::string& table, std::string_view condition);

// Replaces checks of `table`, and applies check_rows. The keys of `sources` are indexes in list_table_checks.
void translate_checks(TransactionContext& context, const std::string& table,
                      const std::map<size_t, std::string>& sources);

// Throws if SQLite cannot compile a view, or a statement that fires a trigger. Enables triggers.
void compile_object(TransactionContext& context, const SchemaObject& object);

}  // namespace quorate::sql
