// Edits the stored sources so that they keep their meaning when the objects that they name change. A source
// that cannot follow is discarded. Call each before its change, inside Connection::run_as_ddl.
#pragma once

#include "sql/schema/dependents.h"

namespace quorate::sql {

void follow_table_rename(TransactionContext& context, const std::string& table,
                         const QualifiedName& new_name);
void follow_type_rename(TransactionContext& context, const std::string& type, const QualifiedName& new_name);

// `relation` is a table or a view, whose entries are those of its earlier columns. These throw 2BP01 if a
// view or a function cannot keep its meaning.
void follow_new_columns(TransactionContext& context, const CatalogEntry& relation,
                        std::span<const std::string> new_names);
void follow_column_rename(TransactionContext& context, const CatalogEntry& relation,
                          const std::string& column, const std::string& new_name);
void follow_column_drop(TransactionContext& context, const CatalogEntry& relation, const std::string& column);

// The views and triggers that may use a whole row of `relation` as a value. Their translations list its
// fields.
std::vector<SchemaObject> list_whole_row_users(TransactionContext& context, const std::string& relation);

}  // namespace quorate::sql
