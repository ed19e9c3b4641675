// PostgreSQL's operators and functions on JSON and JSONB.
#include <fmt/format.h>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/text.h"
#include "dialect/types/conversion.h"
#include "dialect/types/json_reader.h"
#include "dialect/types/jsonb.h"

namespace quorate::sql {
namespace {

int64_t count_elements(std::string_view array) {
  JsonReader reader(array);
  int64_t element_count = 0;
  reader.read_container([&] {
    reader.read_value();
    ++element_count;
  });
  return element_count;
}

// Returns the source text of an object's last member named `selector`, or of an array's element if
// `selector` is an integer, which counts from the end if it is negative. Empty if there is none.
std::string_view find_child(std::string_view json, Value& selector, bool is_jsonb) {
  JsonReader reader(json);
  const JsonKind kind = reader.peek_kind();
  std::string_view child;
  const auto read_child = [&](bool is_selected) {
    const std::string_view value = reader.read_value();
    if (is_selected) child = value;
  };
  if (const auto* index = std::get_if<int64_t>(&selector)) {
    if (kind == JsonKind::kArray) {
      uint64_t remaining_count = *index < 0 ? *index + count_elements(json) : *index;
      reader.read_container([&] { read_child(remaining_count-- == 0); });
    } else if (is_jsonb && kind != JsonKind::kObject) {
      read_child(*index == 0 || *index == -1);  // PostgreSQL stores a scalar as an array of one element.
    }
  } else if (kind == JsonKind::kObject) {
    const std::string& key = get_text_argument(selector);
    reader.read_container([&] { read_child(reader.read_key() == key); });
  }
  return child;
}

// A JSON value may hold an unpaired surrogate, but PostgreSQL refuses to extract anything from it.
void check_surrogate_pairs(std::string_view json) {
  if (json.find("\\u") == std::string_view::npos) return;
  for (size_t offset = json.find('"'); offset != std::string_view::npos; offset = json.find('"', offset)) {
    JsonReader(json.substr(offset)).read_string();
    offset += JsonReader(json.substr(offset)).read_value().size();
  }
}

// The operators -> and, with `returns_text`, ->>.
template <bool is_jsonb, bool returns_text>
Value get_child(Arguments arguments) {
  const std::string& json = get_text_argument(arguments[0]);
  const std::string_view child = find_child(json, arguments[1], is_jsonb);
  check_no_escaped_nul(is_jsonb ? child : json);
  if (!is_jsonb) check_surrogate_pairs(json);
  if (child.empty()) return {};
  JsonReader reader(child);
  if (returns_text && reader.peek_kind() == JsonKind::kNull) return {};
  if (returns_text && reader.peek_kind() == JsonKind::kString) return reader.read_string();
  return is_jsonb ? normalize_jsonb(child) : std::string(child);
}

Value get_array_length(Arguments arguments) {
  const std::string& json = get_text_argument(arguments[0]);
  if (JsonReader(json).peek_kind() != JsonKind::kArray)
    throw SqlException(sqlstate::kDataException, "cannot get array length of a non-array");
  return count_elements(json);
}

// Replaces the value of each member of an object with a string of its source text.
Value quote_members(Arguments arguments) {
  JsonReader reader(get_text_argument(arguments[0]));
  if (reader.peek_kind() != JsonKind::kObject) {
    throw SqlException(Error{.sqlstate = sqlstate::kDataException,
                             .message = "cannot call json_each on a non-object",
                             .hint = "For an array, use SQLite's json_each(value, '$')."});
  }
  std::string object = "{";
  reader.read_container([&] {
    if (object.size() > 1) object += ',';
    append_json_string(object, reader.read_key());
    append_json_string(object += ':', reader.read_value());
  });
  return object + "}";
}

// Takes a value that has been cast to text, and the OID of its type before that.
Value convert_to_json(Arguments arguments) {
  std::string text = get_text_argument(arguments[0]);
  const auto type = static_cast<Type>(get_integer_argument(arguments[1]));
  if (is_json_type(type) || type == Type::kBoolean || (is_number_type(type) && !text.ends_with("Infinity")))
    return text;
  if (const size_t space = text.find(' '); is_datetime_type(type) && space != std::string::npos) {
    text[space] = 'T';
    if (type == Type::kTimestampTz && text.find_last_of("+-") + 3 == text.size()) text += ":00";
  }
  std::string json;
  append_json_string(json, text);
  return json;
}

// Takes JSON values, and ignores NULLs.
Value build_array(Arguments arguments) {
  return fmt::format("[{}]", join_text_arguments(", ", arguments));
}

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    {"quorate_json_get", 2, call_strict<get_child<false, false>>},
    {"quorate_json_get_text", 2, call_strict<get_child<false, true>>},
    {"quorate_jsonb_get", 2, call_strict<get_child<true, false>>},
    {"quorate_jsonb_get_text", 2, call_strict<get_child<true, true>>},
    {"quorate_json_array", -1, build_array},
    {"quorate_json_array_length", 1, call_strict<get_array_length>},
    {"quorate_json_members", 1, call_strict<quote_members>},
    {"quorate_to_json", 2, call_strict<convert_to_json>},
});

}  // namespace

std::span<const ScalarFunction> get_json_functions() {
  return kFunctions;
}

}  // namespace quorate::sql
