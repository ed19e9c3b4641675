// A foreign key between TIMESTAMP and TIMESTAMPTZ compares in the session's time zone. SQLite is given that
// cast only from a child's TIMESTAMP, and not for ON UPDATE CASCADE.
#pragma once

#include "sql/schema/schema_cache.h"

namespace quorate::sql {

// Whether `key` of `table` joins those two types in a way that is enforced correctly only in UTC.
bool needs_utc(SchemaCache& schema, const std::string& table, const ForeignKey& key);

// Call for each `table` that a statement writes. Throws 0A000 if a key from or to it needs another time zone.
void check_zone_dependent_keys(SchemaCache& schema, const std::string& table);

}  // namespace quorate::sql
