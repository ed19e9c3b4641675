#pragma once

#include "dialect/privilege.h"
#include "dialect/schema.h"
#include "dialect/syntax/syntax.h"

namespace quorate::sql {

// Appends the privileges that `write` needs on its target `table`. As in PostgreSQL, they include SELECT if
// it reads a column of the target. Here any identifier that is spelled like one counts.
void add_write_accesses(const Write& write, const Table& table, const TokenCursor& cursor,
                        std::vector<RelationAccess>& accesses);

}  // namespace quorate::sql
