#include "dialect/functions/json_parts.h"

#include "dialect/execution_host.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"
#include "dialect/types/non_finite.h"

namespace quorate::sql {

std::vector<JsonPart> list_json_parts(std::string_view json) {
  JsonReader reader(json);
  const JsonKind kind = reader.peek_kind();
  std::vector<JsonPart> parts;
  if (!is_json_container(kind)) return parts;
  reader.read_container([&] {
    if (parts.size() == parts.capacity()) ExecutionHost::reserve_memory(3 * parts.size() * sizeof(JsonPart));
    JsonPart& part = parts.emplace_back();
    if (kind == JsonKind::kObject) part.key = reader.read_key();
    part.value = reader.read_value();
  });
  return parts;
}

std::string join_json_parts(const std::vector<JsonPart>& parts, JsonKind kind, bool has_spaces) {
  const bool is_object = kind == JsonKind::kObject;
  std::string json = is_object ? "{" : "[";
  for (const JsonPart& part : parts) {
    if (&part != parts.data()) json += has_spaces ? ", " : ",";
    if (is_object) {
      append_json_string(json, part.key);
      json += has_spaces ? ": " : ":";
    }
    check_value_size(json.append(part.value).size());
  }
  return json + (is_object ? "}" : "]");
}

void append_json_scalar(std::string& output, std::string text, Type type) {
  if (is_json_type(type) || type == Type::kBoolean ||
      (is_number_type(type) && type != Type::kOid && !find_non_finite(text))) {
    output += text;
    return;
  }
  if (const size_t space = text.find(' '); is_datetime_type(type) && space != std::string::npos) {
    text[space] = 'T';
    if (type == Type::kTimestampTz && text.find_last_of("+-") + 3 == text.size()) text += ":00";
  }
  append_json_string(output, text);
}

Value convert_json_to_text(std::string_view json) {
  JsonReader reader(json);
  if (reader.peek_kind() == JsonKind::kNull) return {};
  return reader.peek_kind() == JsonKind::kString ? reader.read_string() : std::string(reader.read_value());
}

std::optional<int64_t> parse_json_index(std::string_view text) {
  text = strip_leading_whitespace(text);
  if (!text.starts_with("+-")) consume_prefix(text, "+");
  int32_t index = 0;
  return parse_number(text, index) ? std::optional<int64_t>(index) : std::nullopt;
}

}  // namespace quorate::sql
