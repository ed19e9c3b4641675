#include "dialect/catalog/name_text.h"

#include "dialect/syntax/ascii.h"
#include "dialect/syntax/statement.h"

namespace quorate::sql {

std::string quote_name_parts(std::string_view text) {
  std::string sql;
  while (!text.empty()) {
    const bool is_quoted = text.front() == '"';
    const size_t size = is_quoted ? std::min(text.find('"', 1), text.size() - 1) + 1
                                  : std::min(text.find_first_of(". \t\r\n"), text.size());
    const std::string_view part = text.substr(0, std::max<size_t>(size, 1));
    sql += is_quoted || size == 0 ? std::string(part) : quote_identifier(to_lower(part));
    text.remove_prefix(part.size());
  }
  return sql;
}

}  // namespace quorate::sql
