// PostgreSQL's pattern matching in the locale C.UTF-8. Errors are SqlException.
#pragma once

#include <string>
#include <string_view>

namespace quorate::sql {

struct LikePattern {
  std::string_view text;
  std::string_view escape = "\\";  // One character, or empty for none.
  bool is_binary = false;          // Whether _ matches a byte instead of a UTF-8 character.
};

// Takes at most limits::kMaxLikeSteps steps, and otherwise throws 54000.
bool match_like(std::string_view subject, const LikePattern& pattern);

// The text with which every match of `pattern` begins.
std::string get_like_prefix(const LikePattern& pattern);

// Rewrites `pattern` for the default escape character.
std::string convert_to_default_escape(const LikePattern& pattern);

// The operators ~ and ~*, in time linear in `subject`. Throws 0A000 for syntax that RE2 cannot reproduce,
// such as back references and lookahead.
bool match_regular_expression(std::string_view subject, std::string_view pattern, bool ignores_case);

}  // namespace quorate::sql
