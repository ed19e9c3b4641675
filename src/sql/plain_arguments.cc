#include "sql/plain_arguments.h"

#include <algorithm>
#include <charconv>

#include "dialect/functions/text.h"

namespace quorate::sql {
namespace {

constexpr size_t kMaxIntegerTextBytes = 24;

bool is_plain_text(const DeclaredType& type) {
  return (type.type == Type::kText || type.type == Type::kVarchar) && type.length < 0;
}

// Returns the type whose values both `source` and `target` keep as they are.
std::optional<Type> find_common_type(const DeclaredType& source, const DeclaredType& target) {
  if (is_plain_text(source) && is_plain_text(target)) return Type::kText;
  constexpr std::array kIntegerTypes = {Type::kInt2, Type::kInt4, Type::kInt8};
  const auto* const source_type = std::ranges::find(kIntegerTypes, source.type);
  const auto* const target_type = std::ranges::find(kIntegerTypes, target.type);
  if (std::max(source_type, target_type) == kIntegerTypes.end()) return std::nullopt;
  return *std::min(source_type, target_type);
}

bool is_in_range(int64_t integer, Type type) {
  return type == Type::kInt8 || (type == Type::kInt4 && std::in_range<int32_t>(integer)) ||
         (type == Type::kInt2 && std::in_range<int16_t>(integer));
}

}  // namespace

std::optional<int64_t> parse_shortest_integer(std::string_view text) {
  // Most have too few digits to overflow, and no sign.
  if (text.size() - 1 < std::numeric_limits<int64_t>::digits10 && text[0] > '0') {
    uint64_t magnitude = 0;
    bool has_only_digits = true;
    for (const char character : text) {
      const auto digit = static_cast<uint8_t>(character - '0');
      has_only_digits &= digit < 10;
      magnitude = magnitude * 10 + digit;
    }
    return has_only_digits ? std::optional<int64_t>(magnitude) : std::nullopt;
  }
  int64_t integer = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), integer);
  if (error != std::errc() || end != text.end() || (text[text[0] == '-' ? 1 : 0] == '0' && text.size() > 1))
    return std::nullopt;
  return integer;
}

bool is_option_parameter(const ParsedStatement& parsed, size_t number) {
  return (parsed.request_id && parsed.request_id->parameter_number == number) ||
         (parsed.priority && parsed.priority->parameter_number == number);
}

PlainArguments::PlainArguments(const ParsedStatement& parsed, const Translation& translation,
                               const ProcedureDetails* procedure) {
  if (translation.parameter_types.size() < parsed.parameter_count) return;
  const size_t count = procedure != nullptr ? procedure->parameters.size() : parsed.parameter_count;
  if (procedure != nullptr && (translation.call_arguments.size() != count || parsed.parameter_count < count))
    return;
  std::vector<Type> types;
  for (size_t index = 0; index < parsed.parameter_count; ++index) {
    // The arguments of a CALL must be its first parameters, in order, and its options the rest.
    if (procedure != nullptr && is_option_parameter(parsed, index + 1) != (index >= count)) return;
    if (index >= count) continue;
    if (procedure != nullptr && translation.call_arguments[index].parameter_number != index + 1) return;
    const DeclaredType source{translation.parameter_types[index]};
    const std::optional<Type> type =
        find_common_type(source, procedure != nullptr ? procedure->parameters[index].type : source);
    if (!type) return;
    types.push_back(*type);
  }
  types_ = std::move(types);
}

std::optional<std::span<const Value>> PlainArguments::view_arguments(std::span<const Value> parameters,
                                                                     size_t max_bytes,
                                                                     std::vector<Value>& buffer) const {
  if (!types_) return std::nullopt;
  size_t byte_count = types_->size() * kMaxIntegerTextBytes;
  bool has_integer_text = false;
  for (size_t index = 0; index < types_->size(); ++index) {
    if (const auto* integer = std::get_if<int64_t>(&parameters[index])) {
      if (!is_in_range(*integer, (*types_)[index])) return std::nullopt;
    } else if (const auto* text = std::get_if<std::string>(&parameters[index])) {
      if ((*types_)[index] != Type::kText) {
        has_integer_text = true;
        continue;
      }
      byte_count += text->size();
      if (byte_count > max_bytes) return std::nullopt;
      try {
        check_utf8(*text);
      } catch (const SqlException&) {
        return std::nullopt;  // The conversion names the parameter in its error.
      }
    } else if (!std::holds_alternative<Null>(parameters[index])) {
      return std::nullopt;
    }
  }
  if (byte_count > max_bytes) return std::nullopt;
  if (!has_integer_text) return parameters.first(types_->size());

  buffer.resize(types_->size());
  for (size_t index = 0; index < buffer.size(); ++index) {
    const auto* text =
        (*types_)[index] != Type::kText ? std::get_if<std::string>(&parameters[index]) : nullptr;
    if (text == nullptr) {
      buffer[index] = parameters[index];
      continue;
    }
    const std::optional<int64_t> integer = parse_shortest_integer(*text);
    if (!integer || !is_in_range(*integer, (*types_)[index])) return std::nullopt;
    buffer[index] = *integer;
  }
  return buffer;
}

}  // namespace quorate::sql
