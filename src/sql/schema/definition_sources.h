// Keeps the clients' own text of definitions in the catalog, and translates it again.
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

// Call after a column has been added or renamed. As in PostgreSQL, a row that a view or a trigger uses as a
// value, as in to_jsonb(t), has the table's current columns.
void refresh_whole_rows(TransactionContext& context, const std::string& table);

// The views and triggers that read or write a column.
std::vector<SchemaObject> list_column_users(TransactionContext& context, const std::string& table,
                                            const std::string& column);

// Translates views and triggers again after `change`, such as: alter column "c". Throws 2BP01 for an opaque
// one. Only a change of a function's body lets a view read other tables.
void retranslate_objects(TransactionContext& context, std::span<const SchemaObject> objects,
                         std::string_view change, bool may_read_other_tables = false);
// Whether the source of `entry` has a translation in the current schema. See translate_source.
bool can_translate(TransactionContext& context, const CatalogEntry& parent, const CatalogEntry& entry);
// Returns false, and changes nothing, for a generated column and for a default without a translation.
bool try_retranslate_default(TransactionContext& context, const CatalogEntry& table,
                             const CatalogEntry& column);
// `entry` is a view, a trigger or an index.
SchemaObject load_schema_object(TransactionContext& context, const CatalogEntry& entry);
// Gives `view` the translation of the CREATE VIEW statement `text`, and updates the objects that read it.
void replace_view(TransactionContext& context, const SchemaObject& view, const std::string& text);

}  // namespace quorate::sql
