// The tests and the edits of JSONB values.
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/execution_host.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/json_parts.h"
#include "dialect/functions/text.h"
#include "dialect/types/jsonb.h"

namespace quorate::sql {
namespace {

using enum JsonKind;

std::string get_jsonb_argument(Value& argument) {
  return normalize_jsonb(get_text_argument(argument));
}

// Both values are normalized, so the keys of an object are sorted.
bool contains_value(std::string_view container, std::string_view contained) {
  const JsonKind kind = get_json_kind(container);
  if (kind != get_json_kind(contained)) return false;
  if (!is_json_container(kind))
    return container == contained ||
           (kind == kNumber && make_jsonb_sort_key(container) == make_jsonb_sort_key(contained));
  ExecutionHost::check_interrupt();
  if (kind == kObject) {
    const std::vector<JsonPart> members = list_json_parts(contained);
    auto next = members.begin();
    bool is_contained = true;
    JsonReader reader(container);
    reader.read_container([&] {
      const bool is_match =
          reader.read_key_equal_to(next != members.end() ? std::string_view(next->key) : "") &&
          next != members.end();
      const std::string_view value = reader.read_value();
      if (is_match) is_contained = is_contained && contains_value(value, next++->value);
    });
    return is_contained && next == members.end();
  }
  const std::vector<JsonPart> parts = list_json_parts(container);
  absl::flat_hash_set<std::string> scalar_keys;
  ExecutionHost::reserve_memory(2 * parts.size() * sizeof(JsonPart));
  for (const JsonPart& part : parts) {
    if (!is_json_container(get_json_kind(part.value))) scalar_keys.insert(make_jsonb_sort_key(part.value));
  }
  return std::ranges::all_of(list_json_parts(contained), [&](const JsonPart& element) {
    if (!is_json_container(get_json_kind(element.value)))
      return scalar_keys.contains(make_jsonb_sort_key(element.value));
    return std::ranges::any_of(
        parts, [&](const JsonPart& part) { return contains_value(part.value, element.value); });
  });
}

template <size_t container_index>
Value test_containment(Arguments arguments) {
  const std::string container = get_jsonb_argument(arguments[container_index]);
  std::string contained = get_jsonb_argument(arguments[1 - container_index]);
  // At the top level, an array contains its scalars.
  if (get_json_kind(container) == kArray && !is_json_container(get_json_kind(contained)))
    contained = "[" + contained + "]";
  return int64_t{contains_value(container, contained)};
}

// The key of a member, or the text of an element that is a string.
std::optional<std::string> find_part_name(const JsonPart& part, JsonKind container_kind) {
  if (container_kind == kObject) return part.key;
  return get_json_kind(part.value) == kString ? std::optional(JsonReader(part.value).read_string())
                                              : std::nullopt;
}

// Takes an array of texts if `is_array`, and otherwise one text.
absl::flat_hash_set<std::string> get_names_argument(Value& argument, bool is_array) {
  if (!is_array) return {get_text_argument(argument)};
  absl::flat_hash_set<std::string> names;
  for (Value& name : get_array_argument(argument, Type::kText)) {
    if (!is_null(name)) names.insert(get_text_argument(name));
  }
  return names;
}

// The operators ?, ?| and ?&.
template <bool is_array, bool needs_all>
Value test_existence(Arguments arguments) {
  const std::string& json = get_text_argument(arguments[0]);
  const JsonKind kind = get_json_kind(json);
  absl::flat_hash_set<std::string> missing_names = get_names_argument(arguments[1], is_array);
  const size_t name_count = missing_names.size();
  for (const JsonPart& part :
       is_json_container(kind) ? list_json_parts(json) : std::vector<JsonPart>{{"", json}}) {
    if (const std::optional<std::string> name = find_part_name(part, kind)) missing_names.erase(*name);
  }
  return int64_t{needs_all ? missing_names.empty() : missing_names.size() != name_count};
}

Value concatenate_values(Arguments arguments) {
  const std::array<std::string_view, 2> values = {get_text_argument(arguments[0]),
                                                  get_text_argument(arguments[1])};
  const JsonKind kind =
      get_json_kind(values[0]) == kObject && get_json_kind(values[1]) == kObject ? kObject : kArray;
  std::vector<JsonPart> parts;
  for (const std::string_view value : values) {
    if (get_json_kind(value) == kind) {
      std::ranges::move(list_json_parts(value), std::back_inserter(parts));
    } else {
      parts.push_back({"", value});
    }
  }
  return normalize_jsonb(join_json_parts(parts, kind, /*has_spaces=*/true));
}

template <bool is_array>
Value delete_names(Arguments arguments) {
  const std::string json = get_jsonb_argument(arguments[0]);
  const JsonKind kind = get_json_kind(json);
  if (!is_json_container(kind)) throw_invalid_argument("cannot delete from scalar");
  const absl::flat_hash_set<std::string> names = get_names_argument(arguments[1], is_array);
  std::vector<JsonPart> parts = list_json_parts(json);
  std::erase_if(parts, [&](const JsonPart& part) {
    const std::optional<std::string> name = find_part_name(part, kind);
    return name && names.contains(*name);
  });
  return join_json_parts(parts, kind, /*has_spaces=*/true);
}

enum class Edit { kDelete, kReplace, kReplaceOrCreate, kInsertBefore, kInsertAfter };

struct PathEdit {
  Edit edit;
  std::vector<Value> path;
  std::string_view new_value;
};

// Applies `edit` to the normalized `json`, which lies at `level` of its path.
std::string edit_value(std::string_view json, PathEdit& edit, size_t level) {
  if (is_null(edit.path[level]))
    throw SqlException(sqlstate::kNullValueNotAllowed,
                       fmt::format("path element at position {} is null", level + 1));
  const JsonKind kind = get_json_kind(json);
  if (!is_json_container(kind)) return std::string(json);
  ExecutionHost::check_interrupt();
  std::vector<JsonPart> parts = list_json_parts(json);
  const std::string& key = get_text_argument(edit.path[level]);
  int64_t index = std::ranges::find(parts, key, &JsonPart::key) - parts.begin();
  if (kind == kArray) {
    const std::optional<int64_t> number = parse_json_index(key);
    if (!number)
      throw SqlException(sqlstate::kInvalidTextRepresentation,
                         fmt::format("path element at position {} is not an integer: {}", level + 1,
                                     quote_for_message(key)));
    index = *number < 0 ? *number + std::ssize(parts) : *number;
  }
  const bool is_found = index >= 0 && index < std::ssize(parts);
  const bool is_insertion = edit.edit >= Edit::kInsertBefore;
  std::string child;
  if (level + 1 < edit.path.size()) {
    if (is_found) parts[index].value = child = edit_value(parts[index].value, edit, level + 1);
  } else if (is_found && edit.edit == Edit::kDelete) {
    parts.erase(parts.begin() + index);
  } else if (is_found && !is_insertion) {
    parts[index].value = edit.new_value;
  } else if (is_found && kind == kObject) {
    throw_invalid_argument("cannot replace existing key");
  } else if (edit.edit >= Edit::kReplaceOrCreate) {
    parts.insert(
        parts.begin() + std::clamp<int64_t>(is_found && edit.edit == Edit::kInsertAfter ? index + 1 : index,
                                            0, std::ssize(parts)),
        {key, edit.new_value});
  }
  return join_json_parts(parts, kind, /*has_spaces=*/true);
}

// Takes a value, a path, and unless it deletes, the new value and optionally a flag that chooses the edit.
template <Edit default_edit, Edit edit_if_true = default_edit, Edit edit_if_false = default_edit>
Value edit_path(Arguments arguments) {
  const std::string json = get_jsonb_argument(arguments[0]);
  if (!is_json_container(get_json_kind(json))) throw_invalid_argument("cannot change a path in a scalar");
  PathEdit edit{arguments.size() < 4                 ? default_edit
                : get_boolean_argument(arguments[3]) ? edit_if_true
                                                     : edit_if_false,
                get_array_argument(arguments[1], Type::kText),
                arguments.size() > 2 ? get_text_argument(arguments[2]) : std::string_view()};
  const bool cannot_change = edit.edit < Edit::kReplaceOrCreate && (json == "[]" || json == "{}");
  return edit.path.empty() || cannot_change ? json : normalize_jsonb(edit_value(json, edit, 0));
}

// SET value[key] = new_value.
Value assign_member(Arguments arguments) {
  if (is_null(arguments[1]))
    throw SqlException(sqlstate::kNullValueNotAllowed, "jsonb subscript in assignment must not be null");
  const std::string_view json =
      is_null(arguments[0]) ? "{}" : std::string_view(get_text_argument(arguments[0]));
  if (get_json_kind(json) != kObject)
    throw SqlException(sqlstate::kFeatureNotSupported,
                       "a subscript in an assignment is supported only for a jsonb object");
  std::vector<JsonPart> parts = list_json_parts(json);
  parts.push_back({get_text_argument(arguments[1]),
                   is_null(arguments[2]) ? "null" : std::string_view(get_text_argument(arguments[2]))});
  return normalize_jsonb(join_json_parts(parts, kObject, /*has_spaces=*/true));
}

Value delete_element(Arguments arguments) {
  if (get_json_kind(get_text_argument(arguments[0])) != kArray)
    throw_invalid_argument("cannot delete from a non-array using integer index");
  arguments[1] = fmt::format("{{{}}}", get_integer_argument(arguments[1]));
  return edit_path<Edit::kDelete>(arguments);
}

// Copies a value without white space, and without the members that are null. With `strips_arrays`, such
// elements go too.
void append_without_nulls(std::string& output, JsonReader& reader, bool strips_arrays) {
  const JsonKind kind = reader.peek_kind();
  if (kind == kString) return append_json_string(output, reader.read_string());
  if (!is_json_container(kind)) {
    output += reader.read_value();
    return;
  }
  output += kind == kObject ? '{' : '[';
  std::string_view separator;
  reader.read_container([&] {
    const std::string key = kind == kObject ? reader.read_key() : "";
    if (reader.peek_kind() == kNull && (kind == kObject || strips_arrays)) {
      reader.read_value();
      return;
    }
    output += std::exchange(separator, ",");
    if (kind == kObject) append_json_string(output, key);
    append_without_nulls(output += kind == kObject ? ":" : "", reader, strips_arrays);
  });
  output += kind == kObject ? '}' : ']';
}

template <bool is_jsonb>
Value strip_nulls(Arguments arguments) {
  const std::string json = is_jsonb ? get_jsonb_argument(arguments[0]) : get_text_argument(arguments[0]);
  check_no_escaped_nul(json);
  JsonReader reader(json);
  std::string output;
  append_without_nulls(output, reader, arguments.size() > 1 && get_boolean_argument(arguments[1]));
  return is_jsonb ? normalize_jsonb(output) : output;
}

void append_indented(std::string& output, JsonReader& reader, size_t level) {
  constexpr size_t kIndentWidth = 4;
  const JsonKind kind = reader.peek_kind();
  if (!is_json_container(kind)) {
    output += reader.read_value();
    return;
  }
  output += kind == kObject ? '{' : '[';
  std::string_view separator;
  reader.read_container([&] {
    check_value_size(output.append(std::exchange(separator, ","))
                         .append("\n")
                         .append((level + 1) * kIndentWidth, ' ')
                         .size());
    if (kind == kObject) append_json_string(output, reader.read_key());
    append_indented(output += kind == kObject ? ": " : "", reader, level + 1);
  });
  output.append("\n").append(level * kIndentWidth, ' ').append(kind == kObject ? "}" : "]");
}

Value format_indented(Arguments arguments) {
  const std::string json = get_jsonb_argument(arguments[0]);
  JsonReader reader(json);
  std::string output;
  append_indented(output, reader, 0);
  return output;
}

// Like jsonb_set, but the last argument says what a NULL value means.
Value set_nullable_value(Arguments arguments) {
  if (is_null(arguments[0]) || is_null(arguments[1]) || is_null(arguments[3])) return {};
  const std::string treatment = is_null(arguments[4]) ? "" : get_text_argument(arguments[4]);
  if (!treatment.empty() && (!is_null(arguments[2]) || treatment == "use_json_null")) {
    if (is_null(arguments[2])) arguments[2] = "null";
    return edit_path<Edit::kReplaceOrCreate, Edit::kReplaceOrCreate, Edit::kReplace>(arguments.first(4));
  }
  if (treatment == "delete_key") return edit_path<Edit::kDelete>(arguments.first(2));
  if (treatment == "return_target") return std::move(arguments[0]);
  if (treatment == "raise_exception")
    throw SqlException(sqlstate::kNullValueNotAllowed, "JSON value must not be null");
  throw_invalid_argument(
      R"(null_value_treatment must be "delete_key", "return_target", "use_json_null", or "raise_exception")");
}

constexpr auto kFunctions = std::to_array<ScalarFunction>({
    {"quorate_jsonb_contains", 2, call_strict<test_containment<0>>},
    {"quorate_jsonb_contained", 2, call_strict<test_containment<1>>},
    {"quorate_jsonb_exists", 2, call_strict<test_existence<false, false>>},
    {"quorate_jsonb_exists_any", 2, call_strict<test_existence<true, false>>},
    {"quorate_jsonb_exists_all", 2, call_strict<test_existence<true, true>>},
    {"quorate_jsonb_assign", 3, assign_member},
    {"quorate_jsonb_concat", 2, call_strict<concatenate_values>},
    {"quorate_jsonb_delete_name", 2, call_strict<delete_names<false>>},
    {"quorate_jsonb_delete_names", 2, call_strict<delete_names<true>>},
    {"quorate_jsonb_delete_element", 2, call_strict<delete_element>},
    {"quorate_jsonb_delete_path", 2, call_strict<edit_path<Edit::kDelete>>},
    {"quorate_jsonb_set_lax", 5, set_nullable_value},
    {"quorate_jsonb_set", 3, call_strict<edit_path<Edit::kReplaceOrCreate>>},
    {"quorate_jsonb_set", 4,
     call_strict<edit_path<Edit::kReplaceOrCreate, Edit::kReplaceOrCreate, Edit::kReplace>>},
    {"quorate_jsonb_insert", 3, call_strict<edit_path<Edit::kInsertBefore>>},
    {"quorate_jsonb_insert", 4, call_strict<edit_path<Edit::kInsertBefore, Edit::kInsertAfter>>},
    {"quorate_json_strip_nulls", 1, call_strict<strip_nulls<false>>},
    {"quorate_json_strip_nulls", 2, call_strict<strip_nulls<false>>},
    {"quorate_jsonb_strip_nulls", 1, call_strict<strip_nulls<true>>},
    {"quorate_jsonb_strip_nulls", 2, call_strict<strip_nulls<true>>},
    {"quorate_jsonb_pretty", 1, call_strict<format_indented>},
});

}  // namespace

std::span<const ScalarFunction> get_jsonb_functions() {
  return kFunctions;
}

}  // namespace quorate::sql
