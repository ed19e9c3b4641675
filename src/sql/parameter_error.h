// Says which parameter a conversion error is about.
#pragma once

#include <span>

#include "base/error.h"
#include "dialect/translator.h"

namespace quorate::sql {

// Names the parameter in the detail of `error`, and the column if the statement writes it to one.
void name_parameter(const Translation& translation, uint32_t parameter_number, Error& error);

// Does so for the parameter, if any, whose assignment to its column fails with `error`.
void name_unassignable_parameter(const Translation& translation, std::span<const Value> parameters,
                                 Error& error);

}  // namespace quorate::sql
