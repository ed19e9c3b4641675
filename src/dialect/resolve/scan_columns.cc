#include "dialect/resolve/scan_columns.h"

#include <fmt/format.h>

#include "dialect/functions/row_functions.h"

namespace quorate::sql {

void name_scan_columns(ResolvedColumns& columns, size_t value_count, uint32_t token_index,
                       const TokenCursor& cursor) {
  if (value_count > kMaxFunctionColumnCount)
    cursor.throw_unsupported(
        token_index,
        fmt::format("a function or LATERAL subquery in FROM with over {} columns", kMaxFunctionColumnCount));
  for (size_t index = 0; index < columns.size(); ++index) {
    columns[index].sql_name = format_function_column(index < value_count ? index + 1 : 0);
    columns[index].folding = Folding::kNone;
  }
}

}  // namespace quorate::sql
