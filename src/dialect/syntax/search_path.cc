#include "dialect/syntax/search_path.h"

#include <fmt/format.h>

#include <boost/algorithm/string/replace.hpp>

#include "dialect/syntax/token_cursor.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kCommentStart = "\n/*quorate_search_path ";
constexpr std::string_view kCommentEnd = " */";

}  // namespace

std::vector<std::string> parse_search_path(std::string_view text, std::string_view user) {
  std::string names = boost::replace_all_copy(std::string(text), R"("$user")", "$user");
  boost::replace_all(names, "$user", R"("$user")");
  std::vector<std::string> schemas;
  for (TokenCursor cursor(names); !cursor.is_at_end();) {
    if (cursor.accept_any({",", R"("")"})) continue;
    const std::string name = cursor.read_name();
    if (!cursor.is_at_end()) cursor.expect_token(",");
    if (name != "pg_catalog") schemas.push_back(name == "$user" ? std::string(user) : name);
  }
  return schemas;
}

std::string append_search_path(std::string_view text, std::string_view temporary_schema,
                               std::string_view path) {
  return fmt::format("{}{}{} {}{}", text, kCommentStart, temporary_schema, path, kCommentEnd);
}

TextWithPath split_search_path(std::string_view text) {
  const size_t offset = text.ends_with(kCommentEnd) ? text.rfind(kCommentStart) : std::string_view::npos;
  if (offset == std::string_view::npos) return {text};
  std::string_view fields = text.substr(offset + kCommentStart.size());
  if (!consume_suffix(fields, kCommentEnd) || contains_character(fields, '*')) return {text};
  const auto [temporary_schema, path] = split_once(fields, ' ');
  return {text.substr(0, offset), temporary_schema, path};
}

}  // namespace quorate::sql
