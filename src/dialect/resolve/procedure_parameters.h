// The references to a procedure's parameters other than $n. A bare name is lowered to a :name of its own
// form, so that a later lowering cannot expose it to a column.
#pragma once

#include "dialect/syntax/statement.h"
#include "dialect/syntax/tokenizer.h"

namespace quorate::sql {

// The replacement of the reference `name`. Empty if it does not stand for a parameter of `procedure`.
std::string format_lowered_parameter(const ProcedureDetails& procedure, std::string_view name,
                                     bool is_qualified);

// Whether `token` is such a replacement, which gives its parameter's name to a result column.
bool is_lowered_parameter(const Token& token);

// `token` is a kNamedParameter. Returns 0 if `procedure` has no such parameter.
uint32_t find_parameter_number(const ProcedureDetails& procedure, const Token& token);

}  // namespace quorate::sql
