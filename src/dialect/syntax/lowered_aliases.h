// The aliases by which a lowering marks a subquery for the resolver.
#pragma once

#include <string_view>

namespace quorate::sql {

// In "SELECT * FROM (query)", which replaces an operand of a set operation.
inline constexpr std::string_view kSetOperandAlias = "quorate_parenthesized";

// The one row of an inlined function's arguments. The function's name follows. See also
// patches/sqlite/aggregate-of-argument.patch.
inline constexpr std::string_view kArgumentsAliasPrefix = "quorate_arguments:";

// In "SELECT * FROM (query)", which replaces the call of a user's scalar function in FROM.
inline constexpr std::string_view kScalarRowsAlias = "quorate_scalar_rows";

}  // namespace quorate::sql
