#pragma once

#include "sql/plan_cache.h"

namespace quorate::sql {

bool is_create_table_as(const StatementPlan& plan);

// Runs DDL, or a statement that creates, alters or drops a procedure or a user. Whether it succeeds or
// not, the caller must then clear whatever depends on the schema.
// Returns the command tag.
std::string change_schema(TransactionContext& context, StatementPlan& plan,
                          std::span<const Value> parameters);

}  // namespace quorate::sql
