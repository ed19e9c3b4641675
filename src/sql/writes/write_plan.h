// Makes a write behave as in PostgreSQL, where a statement never sees its own changes and foreign key actions
// run after it. SQLite changes each row, and runs its actions, before it evaluates the next.
#pragma once

#include "sql/schema/schema_cache.h"
#include "sql/writes/change_tracker.h"

namespace quorate::sql {

struct WritePlan {
  std::string text;  // The statement to run instead, or empty.
  // Unless empty, it runs before the statement, and supplies the result rows and the row count.
  std::string result_query;
  TrackingOptions tracking;
};

// `text` is a translated INSERT, UPDATE or DELETE, and `written_tables` those of its PreparedStatement.
// Throws 0A000 for the few statements that it cannot correct.
WritePlan plan_write(SchemaCache& schema, std::string_view text, std::span<const std::string> written_tables);

// Throws unless deleting all rows of `table` has the effect of PostgreSQL's TRUNCATE.
void check_truncate(SchemaCache& schema, const std::string& table);

[[noreturn]] void throw_referenced_truncation(const std::string& table, const std::string& child);

}  // namespace quorate::sql
