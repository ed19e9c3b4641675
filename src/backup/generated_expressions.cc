#include "backup/generated_expressions.h"

#include <algorithm>
#include <ranges>

#include "backup/table_expressions.h"

namespace quorate::backup {

std::string clear_generated_expressions(std::string_view text, std::span<const std::string> columns) {
  std::string definition(text);
  if (columns.empty()) return definition;
  std::vector<TableExpression> expressions = list_table_expressions(text);
  std::ranges::reverse(expressions);  // A replacement moves the text after it.
  for (const TableExpression& expression : expressions) {
    if (expression.keyword == "AS" && std::ranges::count(columns, expression.column) > 0)
      definition.replace(expression.offset, expression.size, "(NULL)");
  }
  return definition;
}

}  // namespace quorate::backup
