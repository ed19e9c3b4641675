// Functions on text and bytea.
#include <fmt/format.h>
#include <re2/re2.h>

#include <cstring>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/patterns.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/syntax/identifiers.h"

namespace quorate::sql {
namespace {

template <std::string (*map_text)(std::string_view)>
Value map_text_argument(Arguments arguments) {
  return map_text(get_text_argument(arguments[0]));
}

Value concatenate_texts(Arguments arguments) {
  return join_text_arguments("", arguments);
}

Value concatenate_with_separator(Arguments arguments) {
  if (arguments.empty() || std::holds_alternative<Null>(arguments[0])) return {};
  return join_text_arguments(get_text_argument(arguments[0]), arguments.subspan(1));
}

// A negative count is that of the characters to drop from the other end.
template <bool is_left>
Value take_characters(Arguments arguments) {
  const std::string& text = get_text_argument(arguments[0]);
  const auto length = static_cast<int64_t>(count_characters(text));
  const int64_t count = std::clamp(get_integer_argument(arguments[1]), -length, length);
  const int64_t kept_count = count < 0 ? length + count : count;
  if (is_left) return std::string(get_text_prefix(text, kept_count));
  return text.substr(get_text_prefix(text, length - kept_count).size());
}

// The positions before 1 count toward the length, but hold nothing.
Value take_substring(Arguments arguments) {
  const int64_t start = get_integer_argument(arguments[1]);
  const size_t skipped_count = start > 0 ? start - 1 : 0;
  size_t kept_count = std::string::npos;
  if (arguments.size() > 2) {
    const int64_t length = get_integer_argument(arguments[2]);
    if (length < 0) throw SqlException(sqlstate::kSubstringError, "negative substring length not allowed");
    kept_count = start > 0 ? length : std::max<int64_t>(start + length, 1) - 1;
  }
  if (const auto* blob = std::get_if<Blob>(&arguments[0]))
    return Blob{blob->bytes.substr(std::min(skipped_count, blob->bytes.size()), kept_count)};
  const std::string_view text = get_text_argument(arguments[0]);
  return std::string(get_text_prefix(text.substr(get_text_prefix(text, skipped_count).size()), kept_count));
}

std::string replace_all(std::string_view text, std::string_view target, std::string_view replacement) {
  std::string result;
  // Unlike find, memmem takes linear time.
  while (const void* match =
             target.empty() ? nullptr : memmem(text.data(), text.size(), target.data(), target.size())) {
    const size_t offset = static_cast<const char*>(match) - text.data();
    check_value_size(result.append(text.substr(0, offset)).append(replacement).size());
    text.remove_prefix(offset + target.size());
  }
  return result.append(text);
}

Value replace_text(Arguments arguments) {
  return replace_all(get_text_argument(arguments[0]), get_text_argument(arguments[1]),
                     get_text_argument(arguments[2]));
}

// Takes a CHAR(n) and n.
Value pad_character_value(Arguments arguments) {
  std::string text = get_text_argument(arguments[0]);
  pad_with_spaces(text, get_integer_argument(arguments[1]));
  return text;
}

std::string format_argument(Value& argument, char conversion) {
  if (std::holds_alternative<Null>(argument)) {
    if (conversion == 'I')
      throw SqlException(sqlstate::kNullValueNotAllowed,
                         "null values cannot be formatted as an SQL identifier");
    return conversion == 'L' ? "NULL" : "";
  }
  const std::string& text = get_text_argument(argument);
  if (conversion != 'L') return conversion == 'I' ? format_identifier(text) : text;
  return fmt::format("{}'{}'", contains_character(text, '\\') ? "E" : "",
                     replace_all(replace_all(text, "\\", "\\\\"), "'", "''"));
}

// PostgreSQL's format, with the specifiers %[position$][-][width]s, the same with I or L, and %%.
Value format_text(Arguments arguments) {
  static const RE2 kSpecifier(R"((?:(\d{1,9})\$)?(-*)(\*(?:\d{1,9}\$)?|\d{0,9})([sIL]))");
  if (arguments.empty() || std::holds_alternative<Null>(arguments[0])) return {};
  std::string output;
  size_t argument_index = 0;
  for (re2::StringPiece rest = get_text_argument(arguments[0]); !rest.empty();) {
    const char character = rest[0];
    const bool is_escaped = rest.substr(0, 2) == "%%";
    rest.remove_prefix(is_escaped ? 2 : 1);
    if (character != '%' || is_escaped) {
      output += character;
      continue;
    }
    std::string position;
    std::string flags;
    std::string width;
    char conversion = 0;
    if (!RE2::Consume(&rest, kSpecifier, &position, &flags, &width, &conversion)) {
      throw SqlException(Error{.sqlstate = sqlstate::kDataException,
                               .message = "format() supports only the specifiers %s, %I, %L and %%",
                               .hint = "Use printf() for specifiers such as %d and %.2f."});
    }
    const auto take_argument = [&](const std::string& number) -> Value& {
      argument_index = number.empty() ? argument_index + 1 : std::stoul(number);
      if (argument_index == 0 || argument_index >= arguments.size())
        throw SqlException(sqlstate::kDataException,
                           fmt::format("format() has no argument {}", argument_index));
      return arguments[argument_index];
    };
    if (width.starts_with('*')) {
      Value count = take_argument(width.substr(1));
      convert_value(count, Type::kInt4);
      const int64_t signed_width = is_null(count) ? 0 : get_integer_argument(count);
      width = std::to_string(std::abs(signed_width));
      if (signed_width < 0) flags = "-";
    }
    std::string field = format_argument(take_argument(position), conversion);
    const auto unpadded_size = std::ssize(field);
    if (!width.empty()) pad_with_spaces(field, std::stol(width));
    if (flags.empty()) std::ranges::rotate(field, field.begin() + unpadded_size);
    check_value_size(output.append(field).size());
  }
  return output;
}

// `escape_arguments` holds the operand of ESCAPE, if there is one.
LikePattern get_like_pattern(Value& pattern_argument, Arguments escape_arguments) {
  LikePattern pattern{.text = get_bytes_argument(pattern_argument),
                      .is_binary = std::holds_alternative<Blob>(pattern_argument)};
  if (escape_arguments.empty()) return pattern;
  pattern.escape = get_bytes_argument(escape_arguments[0]);
  if ((pattern.is_binary ? pattern.escape.size() : count_characters(pattern.escape)) > 1)
    throw SqlException(sqlstate::kInvalidEscapeSequence, "the ESCAPE string must be empty or one character");
  return pattern;
}

// SQLite passes the operands of `subject LIKE pattern ESCAPE escape` as pattern, subject and escape.
Value evaluate_like(Arguments arguments) {
  const LikePattern pattern = get_like_pattern(arguments[0], arguments.subspan(2));
  return int64_t{pattern.is_binary == std::holds_alternative<Blob>(arguments[1]) &&
                 match_like(get_bytes_argument(arguments[1]), pattern)};
}

// Takes a pattern and an optional escape character.
template <std::string (*transform)(const LikePattern&)>
Value transform_like_pattern(Arguments arguments) {
  return transform(get_like_pattern(arguments[0], arguments.subspan(1)));
}

template <bool ignores_case, bool has_ascii_classes = false>
Value evaluate_match(Arguments arguments) {
  return int64_t{
      match_regular_expression(get_text_argument(arguments[0]), get_text_argument(arguments[1]),
                               {.ignores_case = ignores_case, .has_ascii_classes = has_ascii_classes})};
}

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    // These replace SQLite's functions, so that a stored index on one matches the queries that call it.
    {"like", 2, call_strict<evaluate_like>},
    {"like", 3, call_strict<evaluate_like>},
    {"lower", 1, call_strict<map_text_argument<convert_to_lower_case>>},
    {"upper", 1, call_strict<map_text_argument<convert_to_upper_case>>},
    {"replace", 3, call_strict<replace_text>},
    {"substr", 2, call_strict<take_substring>},
    {"substr", 3, call_strict<take_substring>},
    {"substring", 2, call_strict<take_substring>},
    {"substring", 3, call_strict<take_substring>},

    // For the collation "C", and for the keys that release 279b3df generated.
    {"quorate_ascii_match", 2, call_strict<evaluate_match<false, true>>},
    {"quorate_ascii_match_any_case", 2, call_strict<evaluate_match<true, true>>},
    {"quorate_ascii_lower", 1, call_strict<map_text_argument<to_lower>>},
    {"quorate_ascii_upper", 1, call_strict<map_text_argument<to_upper>>},
    {"quorate_concat", -1, concatenate_texts},
    {"quorate_concat_ws", -1, concatenate_with_separator},
    {"quorate_fold_case", 1, call_strict<map_text_argument<convert_to_lower_case>>},
    {"quorate_format", -1, format_text},
    {"quorate_left", 2, call_strict<take_characters<true>>},
    {"quorate_right", 2, call_strict<take_characters<false>>},
    {"quorate_like_escape", 2, call_strict<transform_like_pattern<convert_to_default_escape>>},
    {"quorate_like_prefix", 1, call_strict<transform_like_pattern<get_like_prefix>>},
    {"quorate_like_prefix", 2, call_strict<transform_like_pattern<get_like_prefix>>},
    {"quorate_match", 2, call_strict<evaluate_match<false>>},
    {"quorate_match_any_case", 2, call_strict<evaluate_match<true>>},
    {"quorate_pad", 2, call_strict<pad_character_value>},
});

}  // namespace

std::string join_text_arguments(std::string_view separator, Arguments arguments) {
  std::string joined;
  std::string_view next_separator;
  for (Value& argument : arguments) {
    if (std::holds_alternative<Null>(argument)) continue;
    joined.append(std::exchange(next_separator, separator)).append(get_text_argument(argument));
    check_value_size(joined.size());
  }
  return joined;
}

std::span<const ScalarFunction> get_text_functions() {
  return kFunctions;
}

}  // namespace quorate::sql
