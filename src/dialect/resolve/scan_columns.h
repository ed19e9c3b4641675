#pragma once

#include "dialect/resolve/scope.h"

namespace quorate::sql {

// Gives the first `value_count` of `columns` the names that they have in a scan of kFunctionTableName, and
// any other that of the ordinality.
void name_scan_columns(ResolvedColumns& columns, size_t value_count, uint32_t token_index,
                       const TokenCursor& cursor);

}  // namespace quorate::sql
