// SQLite compares a foreign key between TIMESTAMP and TIMESTAMPTZ by the stored texts, which is right in UTC.
#pragma once

#include "sql/schema/schema_cache.h"

namespace quorate::sql {

// Throws 0A000 if such a key leads from or to `table`.
void check_no_zone_dependent_key(SchemaCache& schema, const std::string& table);

}  // namespace quorate::sql
