// Earlier releases erased "public." from a view or trigger, after which SQLite binds the name to any WITH
// query that has it. The stored text does not show which references had the qualifier.
#pragma once

#include <optional>

#include "sql/transaction_context.h"

namespace quorate::sql {

// Returns the name of a WITH query of `object` that hides a relation, if one of its references may mean
// the relation. A query's only reference is taken to mean the query. `has_qualifiers` is true for the text of
// 2843095, which wrote "main." where the query is not yet visible, unless the source had "public.".
std::optional<std::string> find_ambiguous_name(Schema& schema, const SchemaObject& object,
                                               bool has_qualifiers);

// 2843095 replaced a column that an alias's list had renamed by "alias"."column". Returns such an alias of
// `object` if a subquery's table and an outer table both have it, and that column. Takes a migration's
// context.
std::optional<std::string> find_ambiguous_alias(TransactionContext& context, const SchemaObject& object);

// Returns the text of a view or trigger that fails with `message` at each use. A second call changes nothing.
std::string make_failing_definition(const SchemaObject& object, const std::string& message);

}  // namespace quorate::sql
