#pragma once

#include "dialect/schema.h"

namespace quorate::sql {

// The collation of `type`, which is an enum with `labels` or its array type. Returns -1, 0 or 1. A text that
// is no label sorts last, and so does NULL in an array. A text that is no array equals the empty one.
int compare_labels(const EnumType& labels, Type type, std::string_view left, std::string_view right);

}  // namespace quorate::sql
