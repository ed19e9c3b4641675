// Evaluates a tree of NUMERIC operations in one call, so that no intermediate result is printed and parsed.
//
// A formula is in postfix notation. 'v' pushes the next operand, and "+-*/" combine the two top values. 'w'
// and 'r' widen and round the top value to the scale that the next operand gives. Views store formulas, so
// this is part of the database format.
#pragma once

#include <variant>

#include "dialect/functions/arguments.h"

namespace quorate::sql {

// Takes the translation of a NUMERIC expression. Returns the arguments that stand for it: a formula and its
// operands. Returns the empty text if it has no operation, or too many.
std::string fuse_numeric_operations(std::string_view sql);

// `arguments` are a formula and its operands. Returns a Value if one of them is NULL or not finite.
std::variant<Decimal, Value> evaluate_formula(Arguments arguments);

}  // namespace quorate::sql
