#include <fmt/format.h>

#include "dialect/lower/lowerings.h"

namespace quorate::sql {

void lower_duplicate_preserving_operation(const Query& query, size_t block_index,
                                          const ResolvedColumns& columns, const TokenCursor& cursor) {
  const std::vector<QueryBlock>& blocks = query.blocks;
  const auto is_intersected = [&](size_t index) {
    return index < blocks.size() && blocks[index].set_operator == SetOperator::kIntersect;
  };
  // INTERSECT binds tighter than UNION and EXCEPT.
  const bool is_intersection = is_intersected(block_index);
  size_t first_index = is_intersection ? block_index - 1 : 0;
  while (is_intersected(first_index)) --first_index;
  size_t last_index = block_index;
  while (!is_intersection && is_intersected(last_index + 1)) ++last_index;
  const std::string names = format_lowered_columns(columns.size());
  const auto number_duplicates = [&](size_t first, size_t last) {
    return fmt::format("SELECT *, row_number() OVER (PARTITION BY {0}) FROM ({1}) AS quorate_operand ({0})",
                       names, cursor.get_text({blocks[first].range.begin, blocks[last].range.end}));
  };
  restart_translation(
      cursor,
      {{{blocks[first_index].range.begin, blocks[last_index].range.end},
        fmt::format("SELECT {} FROM ({} {} {}) AS quorate_operation", format_renamed_columns(columns),
                    number_duplicates(first_index, block_index - 1), is_intersection ? "INTERSECT" : "EXCEPT",
                    number_duplicates(block_index, last_index))}});
}

}  // namespace quorate::sql
