#pragma once

#include <span>

#include "base/error.h"
#include "sql/schema/schema_cache.h"

namespace quorate::sql {

// If `error` is a constraint violation of a write to `written_tables`, sets its table and constraint to
// those that the catalog shows, as far as SQLite's message identifies them.
void add_constraint_names(SchemaCache& schema, std::span<const std::string> written_tables, Error& error);

}  // namespace quorate::sql
