// What the stored text of a view, a trigger or a table needs from other objects.
#pragma once

#include <optional>

#include "sql/transaction_context.h"

namespace quorate::sql {

inline constexpr const char* kDependentObjectsStillExist = "2BP01";

// Throws 2BP01. `change` is such as: drop table "t".
[[noreturn]] void throw_dependent_error(std::string_view change, std::string_view dependent_type,
                                        const std::string& dependent);

// Whether `object` is a view or a trigger that has the identifier `name`, in any role.
bool mentions_name(const SchemaObject& object, std::string_view name);

// Compiles a statement that includes the view or trigger. Returns the columns that the object, and those that
// it uses or fires, read and update. Throws if it cannot be compiled.
std::vector<ColumnAccess> list_column_accesses(TransactionContext& context, const SchemaObject& object);

// Like list_column_accesses, but returns nothing if `object` does not compile, as when a table that it names
// has been dropped. With `needs_tables`, throws in that case.
std::optional<std::vector<ColumnAccess>> find_column_accesses(TransactionContext& context,
                                                              const SchemaObject& object,
                                                              bool needs_tables = false);

bool reads_relation(const SchemaObject& view, std::string_view relation);

// Whether `trigger` has a value that may be the translation of DEFAULT, for a column whose default is `text`.
bool may_contain_default(const SchemaObject& trigger, const std::string& text);

// The key of a unique index without a predicate, to which a foreign key can refer.
std::optional<std::vector<std::string>> find_unique_columns(const SchemaObject& index);

// See Translation::has_outdated_insert.
bool has_outdated_insert(Schema& schema, const SchemaObject& trigger);

// The columns of a table that a trigger names outside expressions. Names are in lower case.
struct TriggerTargets {
  std::set<std::string> columns;       // Of INSERT and of UPDATE OF.
  bool is_written = false;             // By INSERT or UPDATE.
  bool has_positional_insert = false;  // One without a column list.
};

TriggerTargets find_trigger_targets(const SchemaObject& object, std::string_view table);

// The string constants that `object` passes first to any of `functions`, where `terminator` follows them.
std::vector<std::string> list_first_arguments(const SchemaObject& object,
                                              std::initializer_list<std::string_view> functions,
                                              std::string_view terminator);

}  // namespace quorate::sql
