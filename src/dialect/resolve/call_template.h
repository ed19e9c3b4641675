#pragma once

#include "dialect/syntax/syntax.h"

namespace quorate::sql {

// Translates a call of a function or an operator to `sql`, which is a name or a template as in
// Signature::sql. FILTER and OVER stay behind the result.
void rewrite_call(const Expression& call, std::string_view sql, Rewriter& rewriter);

}  // namespace quorate::sql
