// PostgreSQL's pattern matching in the locale C.UTF-8. Errors are SqlException.
#pragma once

#include <absl/functional/function_ref.h>

#include <span>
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

struct PatternOptions {
  bool ignores_case = false;
  bool has_ascii_classes =
      false;                      // As under the collation "C", only ASCII characters have a case or a class.
  bool stops_at_newline = false;  // A dot and a negated bracket expression do not match a newline.
  bool has_line_anchors = false;  // ^ and $ also match beside a newline.
  bool is_expanded = false;       // White space and comments in the pattern are ignored.
  bool is_literal = false;

  // Applies one of PostgreSQL's option letters. Returns false for any other character.
  bool apply_flag(char flag);
};

// The operators ~ and ~*, in time linear in `subject`. Throws 0A000 for syntax that RE2 cannot reproduce,
// such as back references and lookahead.
bool match_regular_expression(std::string_view subject, std::string_view pattern, PatternOptions options);

// Passes each match from the byte `offset` on to `visit`, until that returns false. Element 0 of its argument
// is the match and element n its nth group, whose data is null if the group took no part.
void find_matches(std::string_view subject, std::string_view pattern, PatternOptions options, size_t offset,
                  absl::FunctionRef<bool(std::span<const std::string_view>)> visit);

}  // namespace quorate::sql
