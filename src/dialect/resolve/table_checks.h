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

// Returns the table's stored text without the constraints that use the column and that SQLite would not drop
// with it, other than the primary key. Empty if there are none.
// Refuses a column beside which a CHECK of other columns is written, because SQLite would drop that.
std::string remove_column_constraints(Schema& schema, const std::string& table_name,
                                      const std::string& column_name);

// The names of the indexes whose key or predicate reads the column, other than those of constraints.
std::vector<std::string> list_column_indexes(Schema& schema, const std::string& table_name,
                                             const std::string& column_name);

}  // namespace quorate::sql
