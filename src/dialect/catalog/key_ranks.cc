#include "dialect/catalog/key_ranks.h"

#include <fmt/format.h>

#include <charconv>

#include "dialect/syntax/token_cursor.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kRankPrefix = " /*quorate_rank ";

}  // namespace

int64_t parse_key_rank(std::string_view text, const Token& parent_name) {
  const std::string_view suffix(parent_name.text.end(), text.end());
  int32_t rank = 0;
  if (suffix.starts_with(kRankPrefix))
    std::from_chars(suffix.begin() + kRankPrefix.size(), suffix.end(), rank);
  return rank;
}

std::string format_key_rank(int64_t rank) {
  return fmt::format("{}{}*/", kRankPrefix, rank);
}

int64_t find_highest_key_rank(Schema& schema, std::string_view parent) {
  int64_t rank = 0;
  for (const SchemaObject& object : schema.list_objects()) {
    if (object.type != "table" || object.sql.find(kRankPrefix) == std::string::npos) continue;
    for (TokenCursor cursor(object.sql); !cursor.is_at_end();) {
      if (cursor.read_token().is("REFERENCES") &&
          equals_ignoring_case(unquote_token(cursor.peek_token()), parent))
        rank = std::max(rank, parse_key_rank(object.sql, cursor.peek_token()));
    }
  }
  return rank;
}

std::string remove_key_rank(std::string_view clause) {
  const Token parent_name = TokenCursor(clause).get_token(1);
  std::string text(clause);
  if (const int64_t rank = parse_key_rank(clause, parent_name))
    text.erase(parent_name.text.end() - clause.begin(), format_key_rank(rank).size());
  return text;
}

}  // namespace quorate::sql
