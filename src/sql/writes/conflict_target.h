// SQLite matches a conflict target with an index by its spelling, whereas PostgreSQL takes 0.00 for 0.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "base/error.h"

namespace quorate::sql {

// If `error` is one that an unmatched conflict target causes, returns the statement `text` with spaces for
// the trailing zeros of the constants in its targets. Returns nothing if that changes no constant, or if a
// target divides, since 2.0 and 2 give different quotients.
std::optional<std::string> respell_conflict_targets(std::string_view text, const Error& error);

}  // namespace quorate::sql
