#pragma once

#include <string>
#include <vector>

namespace quorate::backup {

// The parenthesized expression of a CHECK, DEFAULT or AS clause in the text of a table.
struct TableExpression {
  std::string keyword;
  std::string column;  // Meaningless for a CHECK.
  size_t offset = 0;
  size_t size = 0;
};

// Leaves out constant defaults: rows that are older than their column read its value from that text.
std::vector<TableExpression> list_table_expressions(std::string_view text);

}  // namespace quorate::backup
