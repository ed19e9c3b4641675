// What the statements that change the schema share. Call these inside Connection::run_as_ddl.
#pragma once

#include "dialect/syntax/token_cursor.h"
#include "sql/plan_cache.h"

namespace quorate::sql {

// Reads a name with an optional schema.
QualifiedName read_qualified_name(TokenCursor& cursor);
// Reads an optional CASCADE or RESTRICT. Returns whether it is the former.
bool read_cascade(TokenCursor& cursor);

// A table, a view, an index, a key or a sequence.
std::optional<CatalogEntry> find_relation_entry(TransactionContext& context, const std::string& name);
// Throws 42P01 if there is none, and 42809 if it has none of `kinds`.
CatalogEntry get_relation_entry(TransactionContext& context, const std::string& name,
                                std::initializer_list<ObjectKind> kinds);
// Of an object that is not a relation. Throws if there is none.
CatalogEntry get_named_entry(TransactionContext& context, ObjectKind kind, const std::string& name);
// Throws 42703.
CatalogEntry get_column_entry(TransactionContext& context, const CatalogEntry& relation,
                              const std::string& column);
// Such as "table".
std::string_view describe_kind(ObjectKind kind);
// Whether `entry`, which has no parent, is an object in the schema of that name.
bool is_schema_member(TransactionContext& context, const CatalogEntry& entry, const std::string& schema);
// Throws 42P07 if a relation has the name, and as check_new_name does.
void check_relation_name_free(TransactionContext& context, const QualifiedName& name);

// Likewise, with 42710, for a type.
void check_type_name_free(TransactionContext& context, const QualifiedName& name);
// An enum or a domain. Throws 42704.
CatalogEntry get_type_entry(TransactionContext& context, const std::string& name);

// Translates or runs a statement that the client did not write, so that its errors have no position.
Translation translate_generated_definition(TransactionContext& context, const std::string& text);
// `text` writes `table`, in SQLite's dialect. It fires no trigger, and checks no foreign key.
void run_unchecked_write(TransactionContext& context, const std::string& table, const std::string& text);
void remove_error_position(absl::FunctionRef<void()> action);

}  // namespace quorate::sql
