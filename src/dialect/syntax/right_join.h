#pragma once

#include "dialect/syntax/syntax.h"

namespace quorate::sql {

// Whether `table` is a chain of joins, one of which is a RIGHT or FULL JOIN.
inline bool has_right_join(const TableReference& table) {
  return table.join != nullptr && (table.join->preserves_right || has_right_join(table.join->left));
}

}  // namespace quorate::sql
