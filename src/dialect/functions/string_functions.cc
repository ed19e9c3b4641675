// Functions that pad, split and rearrange text.
#include <absl/container/flat_hash_map.h>
#include <fmt/format.h>
#include <unicode/uchar.h>
#include <unicode/utf8.h>

#include <cstring>

#include "base/error.h"
#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/execution_host.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/row_functions.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

// Consumes one character.
std::string_view consume_character(std::string_view& text) {
  const std::string_view character = get_text_prefix(text, 1);
  text.remove_prefix(character.size());
  return character;
}

std::string repeat_text(std::string_view text, size_t count) {
  check_value_size(std::min(count, limits::kMaxValueBytes + 1) * text.size());
  std::string result;
  for (size_t index = 0; index < count && !text.empty(); ++index) result += text;
  return result;
}

size_t get_count_argument(Value& argument) {
  return std::max<int64_t>(get_integer_argument(argument), 0);
}

Value repeat_argument(Arguments arguments) {
  return repeat_text(get_text_argument(arguments[0]), get_count_argument(arguments[1]));
}

template <bool is_left>
Value pad_text(Arguments arguments) {
  const size_t length = get_count_argument(arguments[1]);
  std::string text(get_text_prefix(get_text_argument(arguments[0]), length));
  const std::string_view fill =
      arguments.size() > 2 ? std::string_view(get_text_argument(arguments[2])) : " ";
  if (fill.empty()) return text;
  const size_t missing_count = length - count_characters(text);
  const size_t fill_length = count_characters(fill);
  const std::string padding = repeat_text(fill, missing_count / fill_length)
                                  .append(get_text_prefix(fill, missing_count % fill_length));
  return is_left ? padding + text : text + padding;
}

Value reverse_characters(Arguments arguments) {
  if (auto* blob = std::get_if<Blob>(&arguments[0])) return Blob{{blob->bytes.rbegin(), blob->bytes.rend()}};
  std::string_view rest = get_text_argument(arguments[0]);
  std::string result(rest.size(), '\0');
  while (!rest.empty()) {
    const std::string_view character = consume_character(rest);
    character.copy(&result[rest.size()], character.size());
  }
  return result;
}

Value translate_characters(Arguments arguments) {
  absl::flat_hash_map<std::string_view, std::string_view> replacements;
  std::string_view targets = get_text_argument(arguments[2]);
  for (std::string_view sources = get_text_argument(arguments[1]); !sources.empty();) {
    const std::string_view source = consume_character(sources);
    replacements.emplace(source, consume_character(targets));
  }
  std::string result;
  for (std::string_view rest = get_text_argument(arguments[0]); !rest.empty();) {
    const std::string_view character = consume_character(rest);
    const auto entry = replacements.find(character);
    check_value_size(result.append(entry != replacements.end() ? entry->second : character).size());
  }
  return result;
}

template <bool has_ascii_classes>
Value capitalize_words(Arguments arguments) {
  std::string result;
  bool is_in_word = false;
  for (std::string_view rest = get_text_argument(arguments[0]); !rest.empty();) {
    const std::string_view character = consume_character(rest);
    size_t offset = 0;
    const int32_t code_point = read_code_point(character, offset);
    const bool has_class = !has_ascii_classes || character.size() == 1;
    result += !has_class   ? std::string(character)
              : is_in_word ? convert_to_lower_case(character)
                           : convert_to_upper_case(character);
    is_in_word =
        has_class && (u_hasBinaryProperty(code_point, UCHAR_ALPHABETIC) != 0 || u_isdigit(code_point) != 0);
  }
  return result;
}

// Calls `visit` with each part of `text`. An empty `separator` does not split it.
template <typename Visit>
void split_text(std::string_view text, std::string_view separator, Visit visit) {
  while (const void* match = separator.empty()
                                 ? nullptr
                                 : memmem(text.data(), text.size(), separator.data(), separator.size())) {
    const size_t size = static_cast<const char*>(match) - text.data();
    visit(text.substr(0, size));
    text.remove_prefix(size + separator.size());
  }
  visit(text);
}

Value get_part(Arguments arguments) {
  const std::string& text = get_text_argument(arguments[0]);
  const std::string& separator = get_text_argument(arguments[1]);
  int64_t position = get_integer_argument(arguments[2]);
  if (position == 0) throw_invalid_argument("field position must not be zero");
  if (position < 0) split_text(text, separator, [&](std::string_view) { ++position; });
  position += get_integer_argument(arguments[2]) < 0 ? 1 : 0;
  std::string_view result;
  int64_t part_count = 0;
  split_text(text, separator, [&](std::string_view part) {
    if (++part_count == position) result = part;
  });
  return std::string(result);
}

// Takes a text, a separator or NULL for single characters, and optionally the text of NULL.
std::vector<Value> list_parts(Arguments arguments) {
  std::vector<Value> parts;
  const auto add_part = [&](std::string_view part) {
    parts.emplace_back(std::string(part));
    if (arguments.size() > 2 && parts.back() == arguments[2]) parts.back() = Null();
    check_array_size(parts.size());
  };
  std::string_view text = is_null(arguments[0]) ? std::string_view() : get_text_argument(arguments[0]);
  if (!text.empty() && !is_null(arguments[1]))
    split_text(std::exchange(text, {}), get_text_argument(arguments[1]), add_part);
  while (!text.empty()) add_part(consume_character(text));
  return parts;
}

Value split_to_array(Arguments arguments) {
  return is_null(arguments[0]) ? Value() : format_array(list_parts(arguments), Type::kText);
}

std::unique_ptr<RowSource> open_parts(Arguments arguments) {
  return make_list_source(list_parts(arguments));
}

// Takes a text or a BYTEA, its replacement, a position, and optionally the length to replace.
Value overlay_part(Arguments arguments) {
  const bool is_binary = std::holds_alternative<Blob>(arguments[0]);
  const std::string_view text = get_bytes_argument(arguments[0]);
  const std::string& replacement = get_bytes_argument(arguments[1]);
  const int64_t position = std::clamp<int64_t>(get_integer_argument(arguments[2]), 0, INT32_MAX);
  if (position == 0) throw SqlException(sqlstate::kSubstringError, "negative substring length not allowed");
  const int64_t length =
      arguments.size() > 3
          ? std::clamp<int64_t>(get_integer_argument(arguments[3]), INT32_MIN, INT32_MAX)
          : static_cast<int64_t>(is_binary ? replacement.size() : count_characters(replacement));
  if (position + length > INT32_MAX)
    throw SqlException(sqlstate::kNumericValueOutOfRange, "integer out of range");
  const auto get_prefix = [&](int64_t count) {
    return is_binary ? text.substr(0, count) : get_text_prefix(text, count);
  };
  std::string result =
      std::string(get_prefix(position - 1))
          .append(replacement)
          .append(text.substr(get_prefix(std::max<int64_t>(position + length - 1, 0)).size()));
  return is_binary ? Value(Blob{std::move(result)}) : Value(std::move(result));
}

Value test_prefix(Arguments arguments) {
  return int64_t{get_text_argument(arguments[0]).starts_with(get_text_argument(arguments[1]))};
}

Value count_bytes(Arguments arguments) {
  return std::ssize(get_bytes_argument(arguments[0]));
}

Value get_code_point(Arguments arguments) {
  const std::string& text = get_text_argument(arguments[0]);
  size_t offset = 0;
  return int64_t{text.empty() ? 0 : read_code_point(text, offset)};
}

Value make_character(Arguments arguments) {
  const int64_t code_point = get_integer_argument(arguments[0]);
  if (code_point < 0) throw_invalid_argument("character number must be positive");
  if (code_point == 0 || code_point > UCHAR_MAX_VALUE || U_IS_SURROGATE(code_point))
    throw SqlException(sqlstate::kProgramLimitExceeded,
                       fmt::format("there is no character with the number {}", code_point));
  std::string text;
  size_t offset = 0;
  append_unicode_escape(text, fmt::format("U{:08x}", code_point), offset);
  return text;
}

template <bool counts_nulls>
Value count_arguments(Arguments arguments) {
  return std::ranges::count(arguments, counts_nulls, is_null);
}

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    {"quorate_repeat", 2, call_strict<repeat_argument>},
    {"quorate_lpad", 2, call_strict<pad_text<true>>},
    {"quorate_lpad", 3, call_strict<pad_text<true>>},
    {"quorate_rpad", 2, call_strict<pad_text<false>>},
    {"quorate_rpad", 3, call_strict<pad_text<false>>},
    {"quorate_reverse", 1, call_strict<reverse_characters>},
    {"quorate_translate", 3, call_strict<translate_characters>},
    {"quorate_initcap", 1, call_strict<capitalize_words<false>>},
    {"quorate_ascii_initcap", 1, call_strict<capitalize_words<true>>},
    {"quorate_split_part", 3, call_strict<get_part>},
    {"quorate_string_to_array", 2, split_to_array},
    {"quorate_string_to_array", 3, split_to_array},
    {"quorate_overlay", 3, call_strict<overlay_part>},
    {"quorate_overlay", 4, call_strict<overlay_part>},
    {"quorate_starts_with", 2, call_strict<test_prefix>},
    {"quorate_octet_length", 1, call_strict<count_bytes>},
    {"quorate_ascii", 1, call_strict<get_code_point>},
    {"quorate_chr", 1, call_strict<make_character>},
    {"quorate_num_nulls", -1, count_arguments<true>},
    {"quorate_num_nonnulls", -1, count_arguments<false>},
});

constexpr auto kRowFunctions = std::to_array<RowFunction>({
    {"string_to_table", 2, open_parts, false},
    {"string_to_table", 3, open_parts, false},
});

}  // namespace

std::span<const ScalarFunction> get_string_functions() {
  return kFunctions;
}

std::span<const RowFunction> get_string_row_functions() {
  return kRowFunctions;
}

}  // namespace quorate::sql
