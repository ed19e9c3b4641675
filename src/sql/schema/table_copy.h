#pragma once

#include "sql/plan_cache.h"

namespace quorate::sql {

// Replaces each LIKE in a CREATE TABLE with the columns and constraints that it copies. Returns that
// statement and one for each copied index, or nothing if `plan` has no LIKE.
std::vector<std::string> expand_like_clauses(TransactionContext& context, const StatementPlan& plan);

}  // namespace quorate::sql
