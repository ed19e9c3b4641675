#include "dialect/types/jsonb.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "base/error.h"
#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/execution_host.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/json_reader.h"

namespace quorate::sql {
namespace {

// The range of PostgreSQL's NUMERIC.
constexpr int64_t kMaxIntegerDigits = 131'072;
constexpr int64_t kMaxFractionDigits = 16'383;

// The number is 0.digits * 10^point_position.
struct JsonNumber {
  bool is_negative = false;
  std::string digits;  // Without leading or trailing zeros, so empty for 0.
  int64_t point_position = 0;
  int64_t scale = 0;  // The number of fractional digits to print.
};

JsonNumber parse_json_number(const std::string_view source) {
  std::string_view text = source;
  const bool has_minus = consume_prefix(text, "-");
  auto [mantissa, exponent_text] = split_once(text, contains_character(text, 'E') ? 'E' : 'e');
  consume_prefix(exponent_text, "+");
  int32_t exponent = 0;
  const bool has_valid_exponent = exponent_text.empty() || parse_number(exponent_text, exponent);
  const auto [integer_digits, fraction_digits] = split_once(mantissa, '.');
  const std::string digits = std::string(integer_digits).append(fraction_digits);

  JsonNumber number{.scale = std::max<int64_t>(std::ssize(fraction_digits) - exponent, 0)};
  if (const size_t begin = digits.find_first_not_of('0'); begin != std::string::npos) {
    number.is_negative = has_minus;
    number.digits = digits.substr(begin, digits.find_last_not_of('0') + 1 - begin);
    number.point_position = std::ssize(integer_digits) + exponent - static_cast<int64_t>(begin);
  }
  if (!has_valid_exponent || number.point_position > kMaxIntegerDigits || number.scale > kMaxFractionDigits) {
    throw SqlException(sqlstate::kNumericValueOutOfRange,
                       fmt::format("number {} is out of range for type jsonb", quote_for_message(source)));
  }
  return number;
}

std::string format_json_number(const JsonNumber& number) {
  std::string text = number.is_negative ? "-" : "";
  for (int64_t index = std::min<int64_t>(number.point_position - 1, 0);
       index < number.point_position + number.scale; ++index) {
    if (index == number.point_position) text += '.';
    text += index >= 0 && index < std::ssize(number.digits) ? number.digits[index] : '0';
  }
  return text;
}

// The keys of an object in PostgreSQL's order, each with its last value. They share one buffer, since a map
// would take about eight times the size of an object with short members.
class ObjectMembers {
 public:
  // Consumes an object. `append_value` consumes a value, and appends its new form to a string.
  template <typename Callback>
  ObjectMembers(JsonReader& reader, Callback append_value) {
    reader.read_container([&] {
      const auto key_offset = static_cast<uint32_t>(buffer_.size());
      const auto value_offset = static_cast<uint32_t>(buffer_.append(reader.read_key()).size());
      append_value(buffer_);
      members_.push_back({key_offset, value_offset, static_cast<uint32_t>(buffer_.size())});
      ExecutionHost::reserve_memory(buffer_.capacity() + members_.capacity() * sizeof(Member));
    });
    std::ranges::sort(members_, {}, [this](const Member& member) {
      return std::tuple(get_key(member).size(), get_key(member), -int64_t{member.key_offset});
    });
    const auto duplicates =
        std::ranges::unique(members_, {}, [this](const Member& member) { return get_key(member); });
    members_.erase(duplicates.begin(), duplicates.end());
  }

  size_t get_count() const { return members_.size(); }
  std::string_view get_key(size_t index) const { return get_key(members_[index]); }
  std::string_view get_value(size_t index) const {
    return {buffer_.data() + members_[index].value_offset, buffer_.data() + members_[index].end_offset};
  }

 private:
  struct Member {
    uint32_t key_offset = 0;
    uint32_t value_offset = 0;
    uint32_t end_offset = 0;
  };

  std::string_view get_key(const Member& member) const {
    return {buffer_.data() + member.key_offset, buffer_.data() + member.value_offset};
  }

  std::string buffer_;
  std::vector<Member> members_;
};

class Normalizer {
 public:
  explicit Normalizer(JsonReader& reader) : reader_(reader) {}

  void append_value(std::string& output) {
    std::string_view separator;
    switch (reader_.peek_kind()) {
      case JsonKind::kString:
        return append_json_string(output, reader_.read_string());
      case JsonKind::kNumber:
        return append_number(output);
      case JsonKind::kArray:
        output += '[';
        reader_.read_container([&] { append_value(output += std::exchange(separator, ", ")); });
        output += ']';
        return;
      case JsonKind::kObject:
        return append_object(output);
      default:
        output += reader_.read_value();
    }
  }

 private:
  void append_object(std::string& output) {
    const ObjectMembers members(reader_, [&](std::string& text) { append_value(text); });
    output += '{';
    for (size_t index = 0; index < members.get_count(); ++index) {
      append_json_string(output += index == 0 ? "" : ", ", members.get_key(index));
      output.append(": ").append(members.get_value(index));
    }
    output += '}';
  }

  void append_number(std::string& output) {
    const std::string text = format_json_number(parse_json_number(reader_.read_value()));
    // An exponent makes a few bytes of input many kilobytes of output.
    number_bytes_ += text.size();
    check_value_size(number_bytes_);
    output += text;
  }

  JsonReader& reader_;
  size_t number_bytes_ = 0;
};

// Consumes a value that Normalizer would leave unchanged, and its spaces too if it returns true. It may
// return false for such a value, and does so for malformed text.
bool skip_normalized_value(std::string_view& rest, size_t depth) {
  const auto skip_string = [&] {
    const auto end = std::find_if(rest.begin() + 1, rest.end(), [](char character) {
      return character == '"' || character == '\\' || static_cast<uint8_t>(character) < ' ';
    });
    if (end == rest.end() || *end != '"') return false;
    rest = {end + 1, rest.end()};
    return true;
  };
  const auto skip_digits = [&] {
    const auto end = std::ranges::find_if_not(rest, [](char digit) { return absl::ascii_isdigit(digit); });
    const ptrdiff_t digit_count = end - rest.begin();
    rest = {end, rest.end()};
    return digit_count > 0 && digit_count <= kMaxFractionDigits;
  };
  if (rest.empty() || depth >= limits::kMaxJsonDepth) return false;
  if (rest.front() == '"') return skip_string();
  if (rest.front() != '[' && rest.front() != '{') {
    if (rest.front() > '9')
      return consume_prefix(rest, "null") || consume_prefix(rest, "true") || consume_prefix(rest, "false");
    const bool is_negative = consume_prefix(rest, "-");
    return (consume_prefix(rest, "0") ? !is_negative : skip_digits()) &&
           (!consume_prefix(rest, ".") || skip_digits());
  }
  const bool is_object = rest.front() == '{';
  const char closing_bracket = is_object ? '}' : ']';
  rest.remove_prefix(1);
  std::string_view previous_key;
  for (bool has_item = !rest.starts_with(closing_bracket); has_item; has_item = consume_prefix(rest, ", ")) {
    if (const std::string_view start = rest; is_object) {
      if (!rest.starts_with('"') || !skip_string()) return false;
      const std::string_view key = start.substr(0, start.size() - rest.size());
      if (std::pair(key.size(), key) <= std::pair(previous_key.size(), previous_key) ||
          !consume_prefix(rest, ": "))
        return false;
      previous_key = key;
    }
    if (!skip_normalized_value(rest, depth + 1)) return false;
  }
  return consume_prefix(rest, {&closing_bracket, 1});
}

std::string format_ordered_count(size_t count) {
  return {static_cast<char>(count >> 24), static_cast<char>(count >> 16), static_cast<char>(count >> 8),
          static_cast<char>(count)};
}

// UTF-8 has no byte 0xff, so adding 1 keeps the order and frees 0 to be the terminator.
void append_string_key(std::string& key, std::string_view text) {
  for (const char byte : text) key += static_cast<char>(byte + 1);
  key += '\0';
}

void append_number_key(std::string& key, const JsonNumber& number) {
  key += number.is_negative ? '<' : number.digits.empty() ? '=' : '>';
  std::string magnitude = format_ordered_count(number.point_position + kMaxFractionDigits);
  append_string_key(magnitude, number.digits);
  for (const char byte : magnitude) key += number.is_negative ? static_cast<char>(~byte) : byte;
}

// No key is a prefix of another. Containers are ordered by their size first.
void append_sort_key(std::string& key, JsonReader& reader) {
  const JsonKind kind = reader.peek_kind();
  key += static_cast<char>(kind);
  if (kind == JsonKind::kString) {
    append_string_key(key, reader.read_string());
  } else if (kind == JsonKind::kNumber) {
    append_number_key(key, parse_json_number(reader.read_value()));
  } else if (kind == JsonKind::kArray) {
    const size_t count_offset = key.size();
    size_t element_count = 0;
    key += format_ordered_count(0);
    reader.read_container([&] {
      append_sort_key(key, reader);
      ++element_count;
    });
    std::ranges::copy(format_ordered_count(element_count), &key[count_offset]);
  } else if (kind == JsonKind::kObject) {
    const ObjectMembers members(reader, [&](std::string& value) { append_sort_key(value, reader); });
    key += format_ordered_count(members.get_count());
    for (size_t index = 0; index < members.get_count(); ++index) {
      append_string_key(key, members.get_key(index));
      key += members.get_value(index);
    }
  } else {
    key += reader.read_value();
  }
}

}  // namespace

std::string normalize_jsonb(std::string_view json) {
  // Most stored values are normalized already.
  if (std::string_view rest = json; skip_normalized_value(rest, 0) && rest.empty()) return std::string(json);
  JsonReader reader(json);
  std::string text;
  Normalizer(reader).append_value(text);
  reader.check_end();
  return text;
}

std::string make_jsonb_sort_key(std::string_view json) {
  JsonReader reader(json);
  std::string key;
  append_sort_key(key, reader);
  reader.check_end();
  // PostgreSQL sorts an empty array at the top level before every scalar.
  if (key == static_cast<char>(JsonKind::kArray) + format_ordered_count(0)) key.clear();
  return key;
}

void check_no_escaped_nul(std::string_view json) {
  for (size_t offset = json.find('\\'); offset != std::string_view::npos;
       offset = json.find('\\', offset + 2)) {
    if (json.substr(offset).starts_with("\\u0000")) {
      throw SqlException(sqlstate::kUntranslatableCharacter,
                         "unsupported Unicode escape sequence: \\u0000 cannot be converted to text");
    }
  }
}

}  // namespace quorate::sql
