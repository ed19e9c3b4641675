// The value of a JSONB, whose stored form is any JSON text. Errors are SqlException.
#pragma once

#include <string>
#include <string_view>

namespace quorate::sql {

// Returns the text that PostgreSQL prints: keys are unique and sorted by length and then by their bytes,
// numbers have no exponent, and a space follows each comma and colon.
std::string normalize_jsonb(std::string_view json);

// Returns bytes whose order is PostgreSQL's order of JSONB values, and which are equal for equal values.
std::string make_jsonb_sort_key(std::string_view json);

// Throws 22P05 if a string or key of the valid JSON text `json` contains \u0000.
void check_no_escaped_nul(std::string_view json);

}  // namespace quorate::sql
