#include "dialect/catalog/label_order.h"

#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

constexpr int64_t kLastPosition = INT64_MAX;

int64_t get_position(const EnumType& labels, std::string_view text) {
  const auto position = labels.positions.find(text);
  return position != labels.positions.end() ? position->second : kLastPosition;
}

// While a label is renamed, both of its names have one position, and are equal.
std::pair<int64_t, std::string_view> make_label_key(const EnumType& labels, std::string_view text) {
  const int64_t position = get_position(labels, text);
  return {position, position == kLastPosition ? text : ""};
}

std::vector<int64_t> make_array_key(const EnumType& labels, std::string_view array) {
  std::vector<int64_t> positions;
  for (const Value& element : parse_stored_array(array).value_or(std::vector<Value>())) {
    const auto* text = std::get_if<std::string>(&element);
    positions.push_back(text != nullptr ? get_position(labels, *text) : kLastPosition);
  }
  return positions;
}

}  // namespace

int compare_labels(const EnumType& labels, Type type, std::string_view left, std::string_view right) {
  const auto order = is_enum_array_type(type)
                         ? make_array_key(labels, left) <=> make_array_key(labels, right)
                         : make_label_key(labels, left) <=> make_label_key(labels, right);
  return std::is_eq(order) ? 0 : std::is_lt(order) ? -1 : 1;
}

}  // namespace quorate::sql
