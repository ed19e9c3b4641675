// Stored definitions call functions that only a node has, such as quorate_add and now.
#pragma once

#include <string>
#include <string_view>

namespace quorate::backup {

// Whether plain SQLite has every function and table that `text` uses.
bool is_plain_sql(std::string_view text);

// Returns the CREATE TABLE statement `text` without the CHECK, DEFAULT and GENERATED clauses that are not
// plain.
std::string make_plain_table_definition(std::string_view text);

}  // namespace quorate::backup
