#include "dialect/lower/lowerings.h"

namespace quorate::sql {

void complete_column_names(const CommonTable& table, const ResolvedColumns& columns,
                           const TokenCursor& cursor) {
  const size_t name_count = table.column_names.size();
  if (name_count == 0 || name_count >= columns.size()) return;
  std::string text;
  for (size_t index = name_count; index < columns.size(); ++index)
    text += ", " + quote_identifier(columns[index].name);
  // One token precedes each name.
  const auto end_index = static_cast<uint32_t>(table.name_index + 2 * name_count + 1);
  restart_translation(cursor, {{{end_index, end_index}, text}});
}

}  // namespace quorate::sql
