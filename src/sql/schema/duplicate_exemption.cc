#include "sql/schema/duplicate_exemption.h"

#include <fmt/format.h>

#include "dialect/syntax/token_cursor.h"

namespace quorate::sql {

std::string exempt_duplicate_rows(TransactionContext& context, const std::string& table,
                                  std::string_view index_sql) {
  TokenCursor cursor(index_sql);
  while (!cursor.accept_token("(")) cursor.read_token();
  std::vector<std::string_view> keys;
  do {
    const uint32_t begin = cursor.get_index();
    while (!cursor.peek_token().is_any({",", ")", "ASC", "DESC"})) {
      if (cursor.peek_token().is("(")) {
        cursor.skip_parentheses();
      } else {
        cursor.read_token();
      }
    }
    keys.push_back(cursor.get_text(cursor.get_range_from(begin)));
    cursor.accept_any({"ASC", "DESC"});
  } while (cursor.read_token().is(","));
  const std::string_view head = cursor.get_text(cursor.get_range_from(0));
  const std::string_view predicate =
      cursor.accept_token("WHERE") ? cursor.get_text({cursor.get_index(), cursor.get_token_count()}) : "1";

  std::vector<std::string> key_columns;
  std::ranges::transform(context.schema.get_traits(table).key_columns, std::back_inserter(key_columns),
                         quote_identifier);
  const std::string row_key = fmt::format("quote({})", fmt::join(key_columns, ") || ',' || quote("));
  const std::vector<Row> duplicates = context.connection.run_query(
      fmt::format("SELECT group_concat(quote(row_key), ', ') FROM (SELECT {} AS row_key, row_number() OVER "
                  "(PARTITION BY {} "
                  "ORDER BY {}) AS number FROM {} NOT INDEXED WHERE ({}) AND ({}) NOT NULL) WHERE number > 1",
                  row_key, fmt::join(keys, ", "), fmt::join(key_columns, ", "), quote_identifier(table),
                  predicate, fmt::join(keys, ") NOT NULL AND (")));
  return fmt::format("{} WHERE ({}) AND {} NOT IN ({})", head, predicate, row_key,
                     get_text(duplicates[0][0]));
}

}  // namespace quorate::sql
