#pragma once

#include <span>
#include <string>
#include <string_view>

namespace quorate::sql {

// Returns `name` as PostgreSQL's quote_ident does: in double quotes unless it reads the same without them.
std::string format_identifier(std::string_view name);
// Formats each name, and joins them with commas.
std::string format_identifiers(std::span<const std::string> names);

// PostgreSQL's keywords that some position does not take for a name, separated by spaces.
std::string_view get_reserved_keywords();

}  // namespace quorate::sql
