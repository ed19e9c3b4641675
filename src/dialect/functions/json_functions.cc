// PostgreSQL's operators and functions on JSON and JSONB.
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/execution_host.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/json_parts.h"
#include "dialect/functions/row_functions.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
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
    reader.read_container([&] { read_child(reader.read_key_equal_to(key)); });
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

template <bool is_jsonb>
void check_extractable(std::string_view json) {
  check_no_escaped_nul(json);
  if (!is_jsonb) check_surrogate_pairs(json);
}

template <bool is_jsonb, bool returns_text>
Value format_child(std::string_view child) {
  if (returns_text && get_json_kind(child) <= JsonKind::kString) return convert_json_to_text(child);
  return is_jsonb ? normalize_jsonb(child) : std::string(child);
}

// The operators -> and, with `returns_text`, ->>.
template <bool is_jsonb, bool returns_text>
Value get_child(Arguments arguments) {
  const std::string& json = get_text_argument(arguments[0]);
  const std::string_view child = find_child(json, arguments[1], is_jsonb);
  check_extractable<is_jsonb>(is_jsonb ? child : json);
  if (child.empty()) return {};
  return format_child<is_jsonb, returns_text>(child);
}

// The operators #> and #>>.
template <bool is_jsonb, bool returns_text>
Value get_descendant(Arguments arguments) {
  std::string_view json = get_text_argument(arguments[0]);
  check_extractable<is_jsonb>(json);
  for (Value& selector : get_array_argument(arguments[1], Type::kText)) {
    const JsonKind kind = get_json_kind(json);
    if (is_null(selector) || !is_json_container(kind)) return {};
    if (const auto index = parse_json_index(get_text_argument(selector)); index && kind == JsonKind::kArray)
      selector = *index;
    json = find_child(json, selector, is_jsonb);
    if (json.empty()) return {};
  }
  return format_child<is_jsonb, returns_text>(strip_whitespace(json));
}

// Takes a value and each element of a path.
template <bool is_jsonb, bool returns_text>
Value extract_path(Arguments arguments) {
  if (arguments.empty()) return {};
  std::array<Value, 2> operands = {std::move(arguments[0]), format_array(arguments.subspan(1), Type::kText)};
  return get_descendant<is_jsonb, returns_text>(operands);
}

Value get_kind_name(Arguments arguments) {
  return get_json_kind_name(get_json_kind(get_text_argument(arguments[0])));
}

// Lists the keys, the values or both of an array or an object.
template <bool is_jsonb, JsonKind kind, bool has_keys, bool has_values, bool returns_text = false>
std::unique_ptr<RowSource> open_parts(Arguments arguments) {
  const std::string json =
      is_jsonb ? normalize_jsonb(get_text_argument(arguments[0])) : get_text_argument(arguments[0]);
  if (get_json_kind(json) != kind)
    throw_invalid_argument(kind == JsonKind::kArray ? "cannot extract elements from a non-array"
                                                    : "cannot extract keys from a non-object");
  if (has_keys || returns_text) check_extractable<is_jsonb>(json);
  std::vector<Value> values;
  for (JsonPart& part : list_json_parts(json)) {
    ExecutionHost::reserve_growth(values.size() * sizeof(Value));
    if (has_keys) values.emplace_back(std::move(part.key));
    if (has_values)
      values.push_back(returns_text ? convert_json_to_text(part.value) : std::string(part.value));
  }
  return make_list_source(std::move(values));
}

// The input of json_to_record, or if the second argument is true, of json_to_recordset.
std::unique_ptr<RowSource> open_objects(Arguments arguments) {
  const bool is_set = arguments[1] == Value(int64_t{1});
  if (is_null(arguments[0])) return make_list_source(std::vector<Value>(is_set ? 0 : 1));
  const std::string& json = get_text_argument(arguments[0]);
  if (is_set && get_json_kind(json) != JsonKind::kArray)
    throw_invalid_argument("a set of records must be a JSON array");
  std::vector<Value> objects;
  for (const JsonPart& part : is_set ? list_json_parts(json) : std::vector<JsonPart>{{"", json}}) {
    if (get_json_kind(part.value) != JsonKind::kObject)
      throw_invalid_argument("a record must be a JSON object");
    objects.emplace_back(std::string(part.value));
  }
  return make_list_source(std::move(objects));
}

constexpr auto kRowFunctions = std::to_array<RowFunction>({
    {"json_objects", 2, open_objects, false},
    {"json_array_elements", 1, open_parts<false, JsonKind::kArray, false, true>},
    {"jsonb_array_elements", 1, open_parts<true, JsonKind::kArray, false, true>},
    {"json_array_elements_text", 1, open_parts<false, JsonKind::kArray, false, true, true>},
    {"jsonb_array_elements_text", 1, open_parts<true, JsonKind::kArray, false, true, true>},
    {"json_each", 1, open_parts<false, JsonKind::kObject, true, true>},
    {"jsonb_each", 1, open_parts<true, JsonKind::kObject, true, true>},
    {"json_each_text", 1, open_parts<false, JsonKind::kObject, true, true, true>},
    {"jsonb_each_text", 1, open_parts<true, JsonKind::kObject, true, true, true>},
    {"json_object_keys", 1, open_parts<false, JsonKind::kObject, true, false>},
    {"jsonb_object_keys", 1, open_parts<true, JsonKind::kObject, true, false>},
});

Value get_array_length(Arguments arguments) {
  const std::string& json = get_text_argument(arguments[0]);
  if (JsonReader(json).peek_kind() != JsonKind::kArray)
    throw SqlException(sqlstate::kDataException, "cannot get array length of a non-array");
  return count_elements(json);
}

// Consumes a value.
bool has_unique_keys(JsonReader& reader) {
  const JsonKind kind = reader.peek_kind();
  if (!is_json_container(kind)) return !reader.read_value().empty();
  absl::flat_hash_set<std::string> keys;
  bool are_unique = true;
  reader.read_container([&] {
    if (kind == JsonKind::kObject) are_unique &= keys.insert(reader.read_key()).second;
    are_unique &= has_unique_keys(reader);
  });
  return are_unique;
}

// IS JSON. Takes a text, its required kind, and whether the keys of each object must be unique.
Value test_json(Arguments arguments) {
  const std::string& text = get_text_argument(arguments[0]);
  const std::string& required_kind = get_text_argument(arguments[1]);
  try {
    check_json(text);
    JsonReader reader(text);
    const JsonKind kind = reader.peek_kind();
    return int64_t{(required_kind == "value" || required_kind == (kind == JsonKind::kArray    ? "array"
                                                                  : kind == JsonKind::kObject ? "object"
                                                                                              : "scalar")) &&
                   (!get_boolean_argument(arguments[2]) || has_unique_keys(reader))};
  } catch (const SqlException& exception) {
    if (exception.get_error().sqlstate != sqlstate::kInvalidTextRepresentation) throw;
    return int64_t{0};
  }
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
  std::string json;
  append_json_scalar(json, get_text_argument(arguments[0]),
                     static_cast<Type>(get_integer_argument(arguments[1])));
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
    {"quorate_json_path", 2, call_strict<get_descendant<false, false>>},
    {"quorate_json_path_text", 2, call_strict<get_descendant<false, true>>},
    {"quorate_jsonb_path", 2, call_strict<get_descendant<true, false>>},
    {"quorate_jsonb_path_text", 2, call_strict<get_descendant<true, true>>},
    {"quorate_json_extract_path", -1, call_strict<extract_path<false, false>>},
    {"quorate_json_extract_path_text", -1, call_strict<extract_path<false, true>>},
    {"quorate_jsonb_extract_path", -1, call_strict<extract_path<true, false>>},
    {"quorate_jsonb_extract_path_text", -1, call_strict<extract_path<true, true>>},
    {"quorate_is_json", 3, call_strict<test_json>},
    {"quorate_json_typeof", 1, call_strict<get_kind_name>},
    // Definitions that earlier releases stored call these.
    {"quorate_json_members", 1, call_strict<quote_members>},
    {"quorate_to_json", 2, call_strict<convert_to_json>},
});

}  // namespace

std::span<const RowFunction> get_json_row_functions() {
  return kRowFunctions;
}

std::span<const ScalarFunction> get_json_functions() {
  return kFunctions;
}

}  // namespace quorate::sql
