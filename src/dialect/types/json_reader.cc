#include "dialect/types/json_reader.h"

#include <fmt/format.h>

#include <boost/json/serialize.hpp>

#include "base/error.h"
#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

std::string_view skip_whitespace(std::string_view text) {
  const auto is_whitespace = [](char character) {
    return character <= ' ' &&
           (character == ' ' || character == '\t' || character == '\r' || character == '\n');
  };
  while (!text.empty() && is_whitespace(text.front())) text.remove_prefix(1);
  return text;
}

// Whether a string holds `character` as it is.
constexpr auto is_plain = [](char character) {
  return character != '"' && character != '\\' && static_cast<uint8_t>(character) >= ' ';
};

}  // namespace

JsonKind JsonReader::peek_kind() {
  rest_ = skip_whitespace(rest_);
  if (rest_.starts_with('{')) return JsonKind::kObject;
  if (rest_.starts_with('[')) return JsonKind::kArray;
  if (rest_.starts_with('"')) return JsonKind::kString;
  if (rest_.starts_with("null")) return JsonKind::kNull;
  return rest_.starts_with("true") || rest_.starts_with("false") ? JsonKind::kBoolean : JsonKind::kNumber;
}

std::string_view JsonReader::read_value() {
  const JsonKind kind = peek_kind();
  const std::string_view start = rest_;
  if (kind == JsonKind::kString) {
    skip_string();
  } else if (kind == JsonKind::kNumber) {
    skip_number();
  } else if (kind == JsonKind::kNull || kind == JsonKind::kBoolean) {
    rest_.remove_prefix(rest_.starts_with("false") ? 5 : 4);
  } else {
    read_container([&] {
      if (kind == JsonKind::kObject) {
        skip_string();
        expect_character(':');
      }
      read_value();
    });
  }
  return start.substr(0, start.size() - rest_.size());
}

std::string JsonReader::read_string() {
  if (peek_kind() != JsonKind::kString) throw_syntax_error();
  const std::string_view source = read_value();
  if (!contains_character(source, '\\')) return std::string(source.substr(1, source.size() - 2));
  std::string text;
  try {
    for (size_t offset = 1; offset + 1 < source.size();) {
      const char character = source[offset++];
      if (character != '\\') {
        text += character;
      } else if (!append_unicode_escape(text, source, offset)) {
        text += read_backslash_escape(source, offset);
      }
    }
  } catch (const SqlException&) {
    throw_syntax_error();  // An unpaired surrogate.
  }
  return text;
}

std::string JsonReader::read_key() {
  std::string key = read_string();
  expect_character(':');
  return key;
}

bool JsonReader::read_key_equal_to(std::string_view key) {
  if (peek_kind() != JsonKind::kString) throw_syntax_error();
  const std::string_view source = read_value();
  expect_character(':');
  return contains_character(source, '\\') ? JsonReader(source).read_string() == key
                                          : source.substr(1, source.size() - 2) == key;
}

void JsonReader::check_end() const {
  if (!skip_whitespace(rest_).empty()) throw_syntax_error();
}

char JsonReader::open_container() {
  if (++depth_ > limits::kMaxJsonDepth) {
    throw SqlException(
        sqlstate::kProgramLimitExceeded,
        fmt::format("JSON value exceeds the limit of {} nested levels", limits::kMaxJsonDepth));
  }
  if (accept_character('[')) return ']';
  expect_character('{');
  return '}';
}

bool JsonReader::accept_character(char character) {
  rest_ = skip_whitespace(rest_);
  if (!rest_.starts_with(character)) return false;
  rest_.remove_prefix(1);
  return true;
}

void JsonReader::expect_character(char character) {
  if (!accept_character(character)) throw_syntax_error();
}

void JsonReader::skip_string() {
  expect_character('"');
  while (true) {
    rest_ = {std::ranges::find_if_not(rest_, is_plain), rest_.end()};
    if (consume_prefix(rest_, "\"")) return;
    const bool is_escaped = consume_prefix(rest_, "\\");
    if (rest_.empty() || static_cast<uint8_t>(rest_.front()) < ' ') throw_syntax_error();
    if (is_escaped && !contains_character("\"\\/bfnrt", rest_.front()) &&
        !(rest_.front() == 'u' && std::ranges::count_if(rest_.substr(1, 4), absl::ascii_isxdigit) == 4)) {
      throw_syntax_error();
    }
    rest_.remove_prefix(1);
  }
}

void JsonReader::skip_number() {
  consume_prefix(rest_, "-");
  if (!consume_prefix(rest_, "0")) skip_digits();
  if (consume_prefix(rest_, ".")) skip_digits();
  if (consume_prefix(rest_, "e") || consume_prefix(rest_, "E")) {
    if (!consume_prefix(rest_, "+")) consume_prefix(rest_, "-");
    skip_digits();
  }
}

void JsonReader::skip_digits() {
  const auto digit_count =
      std::ranges::find_if_not(rest_, [](char digit) { return absl::ascii_isdigit(digit); }) - rest_.begin();
  if (digit_count == 0) throw_syntax_error();
  rest_.remove_prefix(digit_count);
}

void JsonReader::throw_syntax_error() const {
  throw_invalid_input(text_, Type::kJson);
}

void check_json(std::string_view text) {
  JsonReader reader(text);
  reader.read_value();
  reader.check_end();
}

void append_json_string(std::string& output, std::string_view text) {
  if (std::ranges::all_of(text, is_plain)) {
    ((output += '"') += text) += '"';
  } else {
    output += boost::json::serialize(boost::json::string_view(text));
  }
}

}  // namespace quorate::sql
