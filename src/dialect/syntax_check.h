#pragma once

#include <string_view>

namespace quorate::sql {

// Throws SqlException: 42601 if the statement `text` has a syntax error that shows without a schema, and
// 53000 if there is no memory for the check. Other errors are left to its execution. Thread-safe.
void check_syntax(std::string_view text);

}  // namespace quorate::sql
