#pragma once

// What the functions on JSON share. Errors are SqlException.
#include <array>
#include <optional>
#include <string>
#include <vector>

#include "dialect/types/json_reader.h"
#include "dialect/types/time_zone.h"
#include "dialect/types/value.h"

namespace quorate::sql {

// A member of an object, or without a key an element of an array.
struct JsonPart {
  std::string key;
  std::string_view value;  // Its source text.
};

// The parts of an array or an object in the order of the text, and none for a scalar.
std::vector<JsonPart> list_json_parts(std::string_view json);

// The array or object of `parts`, with the spaces of a JSONB or with none.
std::string join_json_parts(const std::vector<JsonPart>& parts, JsonKind kind, bool has_spaces);

inline JsonKind get_json_kind(std::string_view json) {
  return JsonReader(json).peek_kind();
}

inline const char* get_json_kind_name(JsonKind kind) {
  constexpr std::array kNames = {"null", "string", "number", "boolean", "array", "object"};
  return kNames[static_cast<size_t>(kind) - static_cast<size_t>(JsonKind::kNull)];
}

inline bool is_json_container(JsonKind kind) {
  return kind == JsonKind::kArray || kind == JsonKind::kObject;
}

// Appends the JSON of a value of `type`, which is no array or record. `text` is the value's cast to text.
void append_json_scalar(std::string& output, std::string text, Type type);

// The result of ->> for the value `json`.
Value convert_json_to_text(std::string_view json);

// The index that an element of a path spells, if any.
std::optional<int64_t> parse_json_index(std::string_view text);

}  // namespace quorate::sql
