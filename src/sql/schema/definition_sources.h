// Keeps the clients' own text of definitions in the catalog, and valid as the objects that it names change.
// An object whose source is empty is opaque: only its translation is known. Call these inside
// Connection::run_as_ddl.
#pragma once

#include "sql/schema/dependents.h"

namespace quorate::sql {

// Stores `source` in `entry`, with the session's time zone if its meaning may depend on that.
void record_source(TransactionContext& context, CatalogEntry entry, std::string_view source);
// The zone in which the source of `entry` must be translated again.
inline std::string get_source_zone(const CatalogEntry& entry) {
  return entry.get_property(property::kTimeZone);
}

// Makes the entries of `object`, which the statement `text` has just created.
void record_new_object(TransactionContext& context, const SchemaObject& object, std::string_view text);
// Likewise for the column that the definition `text` has just added to `table`.
void record_added_column(TransactionContext& context, const std::string& table, std::string_view text);

// Call each before the change. `new_name` is empty for a column that is added or dropped.
void follow_table_rename(TransactionContext& context, const std::string& table,
                         const QualifiedName& new_name);
void follow_column_change(TransactionContext& context, const CatalogEntry& table, const std::string& column,
                          const std::string& new_name);

// Call after a column has been added or renamed. As in PostgreSQL, a row that a view or a trigger uses as a
// value, as in to_jsonb(t), has the table's current columns.
void refresh_whole_rows(TransactionContext& context, const std::string& table);

// The views and triggers that read or write a column.
std::vector<SchemaObject> list_column_users(TransactionContext& context, const std::string& table,
                                            const std::string& column);

// Translates views and triggers again after `change`, such as: alter column "c". Throws 2BP01 for an opaque
// one.
void retranslate_objects(TransactionContext& context, std::span<const SchemaObject> objects,
                         std::string_view change);
// Gives `view` the translation of the CREATE VIEW statement `text`, and updates the objects that read it.
void replace_view(TransactionContext& context, const SchemaObject& view, const std::string& text);

}  // namespace quorate::sql
