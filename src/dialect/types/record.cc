#include "dialect/types/record.h"

#include <fmt/format.h>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"
#include "dialect/types/wire_format.h"

namespace quorate::sql {

namespace {

// A view that an earlier release translated builds records with plain labels.
constexpr char kOrderedLabelMarker = '\x01';
constexpr size_t kPositionDigitCount = 16;

}  // namespace

std::string format_ordered_label(int64_t position, std::string_view label) {
  const uint64_t biased_position = static_cast<uint64_t>(position) ^ (uint64_t{1} << 63);
  return fmt::format("{}{:0{}x}{}", kOrderedLabelMarker, biased_position, kPositionDigitCount, label);
}

std::vector<RecordField> parse_record(std::string_view text) {
  std::optional<std::vector<Value>> values = parse_stored_array(text);
  if (!values || values->size() % 3 != 0)
    throw SqlException(sqlstate::kFeatureNotSupported,
                       "input of anonymous composite types is not implemented");
  std::vector<RecordField> fields;
  for (auto field = values->begin(); field != values->end(); field += 3) {
    const auto* name = std::get_if<std::string>(&field[0]);
    const auto* oid = std::get_if<int64_t>(&field[1]);
    if (name == nullptr || oid == nullptr) throw_invalid_input(text, Type::kRecord);
    const auto type = static_cast<Type>(*oid);
    auto* label = is_enum_type(type) ? std::get_if<std::string>(&field[2]) : nullptr;
    if (label != nullptr && label->starts_with(kOrderedLabelMarker)) label->erase(0, 1 + kPositionDigitCount);
    // The escapes of a nested record double at each level, so the size of `text` bounds this recursion.
    convert_value(field[2], {.type = type, .is_exact = type == Type::kNumeric});
    fields.push_back({*name, type, std::move(field[2])});
  }
  return fields;
}

std::string format_record_text(std::string_view stored_text, TimeZone zone) {
  std::string output = "(";
  std::string_view separator;
  for (const RecordField& field : parse_record(stored_text)) {
    output += std::exchange(separator, ",");
    if (std::holds_alternative<Null>(field.value)) continue;
    std::string text;
    append_text_value(text, field.value, field.type, zone);
    const std::string_view quote =
        text.empty() || text.find_first_of("(),\"\\ \t\n\r\v\f") != std::string::npos ? "\"" : "";
    output += quote;
    for (const char character : text) output.append(contains_character("\"\\", character) ? 2 : 1, character);
    check_value_size(output.append(quote).size());
  }
  return output + ")";
}

}  // namespace quorate::sql
