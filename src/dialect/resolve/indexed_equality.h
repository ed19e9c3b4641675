#pragma once

#include "dialect/resolve/scope.h"
#include "dialect/schema.h"

namespace quorate::sql {

// The translation of an equality with a column suits that column's indexes. It misses an index on the other
// operand if that is an expression, which lacks the column's affinity, or a NUMERIC in the other form. If
// `block` has a table with such an index, returns AND and the same equality in the form of that index.
//
// Call it after the operands of `comparison` are resolved, and before they are converted.
std::string format_indexed_equality(const Expression& comparison, const QueryBlock& block, Schema& schema,
                                    const TokenCursor& cursor, Rewriter& rewriter);

}  // namespace quorate::sql
