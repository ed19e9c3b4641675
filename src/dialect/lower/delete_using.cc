#include <fmt/format.h>

#include "dialect/lower/lowerings.h"

namespace quorate::sql {

void lower_delete_using(const Write& write, const Source& target, const TokenCursor& cursor) {
  std::vector<std::string> keys;
  const std::string qualifier = quote_identifier(target.name) + ".";
  for (const ResolvedColumn& column : target.columns) {
    if (column.is_key) keys.push_back(qualifier + quote_identifier(column.name));
  }
  if (keys.empty()) {
    if (find_by_name(target.columns, "_rowid_") != nullptr)
      cursor.throw_unsupported(write.block.source_range.begin,
                               "DELETE ... USING on a table with a column _rowid_ and no primary key");
    keys.push_back(qualifier + "_rowid_");
  }
  const TokenRange range = write.block.source_range;
  restart_translation(cursor,
                      {{range, fmt::format("WHERE ({0}) IN (SELECT {0} FROM {1}, {2})", fmt::join(keys, ", "),
                                           cursor.get_text({write.target.name_range.begin, range.begin}),
                                           cursor.get_text({range.begin + 1, range.end}))}});
}

}  // namespace quorate::sql
