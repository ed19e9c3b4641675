#pragma once

#include "sql/schema/schema_cache.h"

namespace quorate::sql {

// Whether the result or effect of the prepared statement `text` can depend on page numbers, which differ
// between nodes. The authorizer hides sqlite_schema.rootpage, but SQLite does not ask it about the
// columns of a USING or NATURAL join, or about the source of INSERT ... SELECT *.
bool exposes_page_numbers(Connection& connection, SchemaCache& schema, sqlite3_stmt* statement,
                          const std::string& text);

}  // namespace quorate::sql
