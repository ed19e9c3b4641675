// Adds, changes and drops the columns of an existing table. Call these inside Connection::run_as_ddl.
#pragma once

#include "dialect/syntax/token_cursor.h"
#include "sql/transaction_context.h"

namespace quorate::sql {

class TableRewrite;

// `definition` is the client's text of the column. `statement` is its ALTER TABLE if that has nothing else,
// so that an error can have a position, and otherwise empty.
void add_column(TransactionContext& context, const CatalogEntry& table, std::string_view definition,
                std::string_view statement);

// Also drops the indexes and constraints that use it. With `cascades`, likewise views, triggers, generated
// columns and other tables' foreign keys, which otherwise give 2BP01.
void drop_column(TransactionContext& context, const CatalogEntry& table, const std::string& column,
                 bool cascades);

// Reads and runs the action that follows "ALTER COLUMN name". The caller finishes `rewrite`.
void alter_column(TransactionContext& context, const CatalogEntry& table, const std::string& column,
                  TokenCursor& cursor, TableRewrite& rewrite);

// `source` is the client's expression, or empty for no default.
void set_column_default(TransactionContext& context, const CatalogEntry& table, const std::string& column,
                        std::string_view source);

// Throws 23502.
void check_no_nulls(TransactionContext& context, const std::string& table, const std::string& column);

// These are shared with column_type_change.cc.

// The indexes whose key or predicate reads the column, other than those of constraints.
std::vector<SchemaObject> list_column_indexes(TransactionContext& context, const CatalogEntry& table,
                                              const std::string& column);
// Translates the client's text of a column's type and options, for a column of `table`.
StoredColumn translate_column(TransactionContext& context, const std::string& table, std::string_view text);
// Replaces the default, and keeps the value of the rows that are older than the column.
void replace_default(StoredColumn& column, const CatalogEntry& entry, std::string default_sql);
// `type` is the client's text, with any COLLATE. `expression` is that of USING, or empty.
void change_column_type(TransactionContext& context, const CatalogEntry& table, const CatalogEntry& column,
                        std::string_view type, std::string_view expression, TableRewrite& rewrite);

}  // namespace quorate::sql
