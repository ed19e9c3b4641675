#pragma once

#include "dialect/schema.h"
#include "dialect/syntax/syntax.h"

namespace quorate::sql {

// Replaces a call of enum_first, enum_last or enum_range with the present labels of its argument's enum.
// Refuses it in a stored definition, which would miss later labels.
[[noreturn]] void lower_enum_call(const Expression& call, const std::string& name, Schema& schema,
                                  bool is_stored, const TokenCursor& cursor);

}  // namespace quorate::sql
