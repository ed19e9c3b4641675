#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/lower/lowerings.h"

namespace quorate::sql {

std::vector<std::string> list_row_keys(const Source& target, std::string_view feature) {
  std::vector<std::string> keys;
  for (const ResolvedColumn& column : target.columns) {
    if (column.is_key) keys.push_back(column.name);
  }
  if (!keys.empty()) return keys;
  if (find_by_name(target.columns, "_rowid_") == nullptr) return {"_rowid_"};
  throw SqlException(
      sqlstate::kFeatureNotSupported,
      fmt::format("{} on a table with a column _rowid_ and no primary key is not supported", feature));
}

void lower_delete_using(const Write& write, const Source& target, const TokenCursor& cursor) {
  std::vector<std::string> keys = list_row_keys(target, "DELETE ... USING");
  for (std::string& key : keys) key = quote_identifier(target.name) + "." + quote_identifier(key);
  const TokenRange range = write.block.source_range;
  restart_translation(cursor,
                      {{range, fmt::format("WHERE ({0}) IN (SELECT {0} FROM {1}, {2})", fmt::join(keys, ", "),
                                           cursor.get_text({write.target.name_range.begin, range.begin}),
                                           cursor.get_text({range.begin + 1, range.end}))}});
}

}  // namespace quorate::sql
