// Adds, validates and drops the constraints of an existing table. Call these inside Connection::run_as_ddl.
#pragma once

#include "sql/transaction_context.h"

namespace quorate::sql {

// `text` is the client's definition of a table constraint. Checks the rows, unless `is_valid` is false.
void add_constraint(TransactionContext& context, const std::string& table, std::string_view text,
                    bool is_valid);

// The stored form of the client's `text`, which has no name unless `text` does.
StoredConstraint translate_constraint(TransactionContext& context, const StoredTable& table,
                                      std::string_view text);

// Throws 23514 or 23503 if a row violates a check or a foreign key.
void validate_constraint(TransactionContext& context, const std::string& table,
                         const StoredConstraint& constraint);

// The keys and unique indexes of `table` on exactly `columns`, in any order.
size_t count_unique_keys(TransactionContext& context, const std::string& table,
                         std::span<const std::string> columns);

// Prefers the exact name. Throws 42704.
StoredConstraint& get_constraint(StoredTable& table, const std::string& name);
StoredConstraint* find_constraint(StoredTable& table, const std::string& name);
CatalogEntry get_constraint_entry(TransactionContext& context, const CatalogEntry& table,
                                  const StoredConstraint& constraint);

// With `cascades`, also drops the foreign keys that need it. Otherwise they give 2BP01.
void drop_constraint(TransactionContext& context, const std::string& table, const std::string& name,
                     bool cascades);

// A foreign key, with the name of its own table.
struct KeyReference {
  std::string table;
  StoredConstraint key;
};

// The foreign keys that refer to `table`, its own included. Each lists its referenced columns.
std::vector<KeyReference> list_key_references(TransactionContext& context, const std::string& table);

// Before a unique key or index of `table` on `columns` is dropped: drops the foreign keys that need it, or
// throws 2BP01 for `change` unless `cascades`.
void release_unique_key(TransactionContext& context, const std::string& table,
                        std::span<const std::string> columns, bool is_primary, std::string_view change,
                        bool cascades);
// Throws 0A000 if a key with options has the columns of another. SQLite would give both one index.
void check_keys_differ(const StoredTable& table);

}  // namespace quorate::sql
