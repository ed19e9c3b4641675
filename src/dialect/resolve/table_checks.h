// Refuses the table definitions that SQLite would accept with another meaning than PostgreSQL's. Errors are
// SqlException.
#pragma once

#include "dialect/schema.h"
#include "dialect/syntax/syntax.h"

namespace quorate::sql {

// Refuses "id INT name TEXT", in which SQLite takes three words for the type of one column.
void check_single_type(const TokenCursor& cursor, TokenRange type_range);

// `table` is parsed from the CREATE TABLE or ADD COLUMN statement in `cursor`. Erases each NOT DEFERRABLE
// that belongs to no foreign key.
void check_table_syntax(const TokenCursor& cursor, Rewriter& rewriter, const TableDefinition& table);

}  // namespace quorate::sql
