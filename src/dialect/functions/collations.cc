#include "dialect/functions/collations.h"

#include <array>
#include <cmath>
#include <map>
#include <tuple>

#include "base/error.h"
#include "dialect/functions/locale_collations.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"
#include "dialect/types/interval.h"
#include "dialect/types/jsonb.h"
#include "dialect/types/network_address.h"
#include "dialect/types/non_finite.h"
#include "dialect/types/record.h"

namespace quorate::sql {
namespace {

// `digits` has no sign, no exponent and no redundant leading zero.
auto get_magnitude_key(std::string_view digits) {
  const auto [whole, fraction] = split_once(digits, '.');
  return std::tuple(whole.size(), whole, fraction.substr(0, fraction.find_last_not_of('0') + 1));
}

int compare_exact_numerics(std::string_view left, std::string_view right) {
  if (left == right) return 0;
  const auto get_rank = [](std::string_view text) {
    return text.empty() || text.back() <= '9' ? 0
           : text == kNanText                 ? 2
           : text == "Infinity"               ? 1
           : text == "-Infinity"              ? -1
                                              : 0;
  };
  if (const int order = get_rank(left) - get_rank(right); order != 0) return order;
  const bool is_negative = consume_prefix(left, "-");
  if (consume_prefix(right, "-") != is_negative) return is_negative ? -1 : 1;
  const auto order = get_magnitude_key(left) <=> get_magnitude_key(right);
  return std::is_eq(order) ? 0 : std::is_lt(order) == is_negative ? 1 : -1;
}

// A collation cannot fail, so text that is not JSONB sorts last.
std::string make_total_jsonb_key(std::string_view text) {
  try {
    return make_jsonb_sort_key(text);
  } catch (const SqlException&) {
    return std::string("\xff").append(text);
  }
}

int compare_jsonb(std::string_view left, std::string_view right) {
  return left == right ? 0 : make_total_jsonb_key(left).compare(make_total_jsonb_key(right));
}

int compare_padded_texts(std::string_view left, std::string_view right) {
  return left.substr(0, left.find_last_not_of(' ') + 1)
      .compare(right.substr(0, right.find_last_not_of(' ') + 1));
}

template <typename Key>
int compare_keys(const Key& left, const Key& right) {
  return left < right ? -1 : right < left ? 1 : 0;
}

// Text that is no interval sorts last.
int compare_intervals(std::string_view left, std::string_view right) {
  const auto get_key = [](std::string_view text) -> std::pair<std::string_view, WideCount> {
    try {
      return {"", parse_interval(text).get_span_us()};
    } catch (const SqlException&) {
      return {text, 0};
    }
  };
  return left == right ? 0 : compare_keys(get_key(left), get_key(right));
}

// The values are texts, or with `is_array` arrays of them.
int compare_in_locale(const Value& left, const Value& right, LocaleCode code, bool is_array) {
  const auto* left_text = std::get_if<std::string>(&left);
  const auto* right_text = std::get_if<std::string>(&right);
  if (left_text == nullptr || right_text == nullptr) return compare_values(left, right, Type::kText);
  thread_local std::map<LocaleCode, LocaleComparator> comparators;
  if (!is_array)
    return comparators.try_emplace(code, code).first->second.compare_texts(*left_text, *right_text);
  const std::vector<Value> left_elements = parse_stored_array(*left_text).value_or(std::vector<Value>());
  const std::vector<Value> right_elements = parse_stored_array(*right_text).value_or(std::vector<Value>());
  for (size_t index = 0; index < std::min(left_elements.size(), right_elements.size()); ++index) {
    if (const int order = compare_in_locale(left_elements[index], right_elements[index], code, false))
      return order;
  }
  return compare_keys(left_elements.size(), right_elements.size());
}

// Text that is no stored form sorts last. A record has its names and types among its values.
template <Type element_type, bool is_record = false>
int compare_arrays(std::string_view left_text, std::string_view right_text) {
  if (left_text == right_text) return 0;
  const std::optional<std::vector<Value>> left = parse_stored_array(left_text);
  const std::optional<std::vector<Value>> right = parse_stored_array(right_text);
  if (!left || !right) return left ? -1 : right ? 1 : left_text.compare(right_text);
  for (size_t index = is_record ? 2 : 0; index < std::min(left->size(), right->size());
       index += is_record ? 3 : 1) {
    const auto* oid = is_record ? std::get_if<int64_t>(&(*left)[index - 1]) : nullptr;
    const auto* other_oid = is_record ? std::get_if<int64_t>(&(*right)[index - 1]) : nullptr;
    const Type type = oid != nullptr ? static_cast<Type>(static_cast<uint32_t>(*oid)) : element_type;
    const auto code = static_cast<LocaleCode>(
        oid != nullptr && other_oid != nullptr ? std::max(*oid, *other_oid) >> kFieldLocaleShift : 0);
    const int order = code != 0 ? compare_in_locale((*left)[index], (*right)[index], code,
                                                    get_element_type(type) != Type::kUnknown)
                                : compare_values((*left)[index], (*right)[index], type);
    if (order != 0) return order;
  }
  return compare_keys(left->size(), right->size());
}

double get_float_number(const Value& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) return static_cast<double>(*integer);
  if (const auto* real = std::get_if<double>(&value)) return *real;
  double real = 0;
  const auto* text = std::get_if<std::string>(&value);
  return text != nullptr && parse_number(*text, real) ? real : 0;
}

// NaN sorts last.
std::pair<bool, double> get_float_key(const Value& value) {
  const double real = get_float_number(value);
  return {std::isnan(real), std::isnan(real) ? 0 : real};
}

constexpr auto kCollations = std::to_array<Collation>({
    {"quorate_numeric", Type::kNumeric, compare_exact_numerics},
    {"quorate_jsonb", Type::kJsonb, compare_jsonb},
    {"quorate_interval", Type::kInterval, compare_intervals},
    {"quorate_inet", Type::kInet, compare_network_addresses},
    {"quorate_cidr", Type::kCidr, compare_network_addresses},
    {"quorate_record", Type::kRecord, compare_arrays<Type::kUnknown, true>},
    // It also serves all arrays that no other collation names.
    {"quorate_array", Type::kTextArray, compare_arrays<Type::kText>},
    {"quorate_float_array", Type::kFloat8Array, compare_arrays<Type::kFloat8>},
    {"quorate_numeric_array", Type::kNumericArray, compare_arrays<Type::kNumeric>},
    {"quorate_interval_array", Type::kIntervalArray, compare_arrays<Type::kInterval>},
    {"quorate_inet_array", Type::kInetArray, compare_arrays<Type::kInet>},
    {"quorate_cidr_array", Type::kCidrArray, compare_arrays<Type::kCidr>},
    {"quorate_jsonb_array", Type::kJsonbArray, compare_arrays<Type::kJsonb>},
    {"quorate_record_array", Type::kRecordArray, compare_arrays<Type::kRecord>},
});

}  // namespace

const Collation kPaddedCollation{"RTRIM", Type::kChar, compare_padded_texts};

std::span<const Collation> get_collations() {
  return kCollations;
}

const Collation* find_collation(const ValueType& type) {
  if (type.declared.type == Type::kNumeric && type.is_stored_form) return nullptr;
  const auto* collation = std::ranges::find(kCollations, type.declared.type, &Collation::type);
  if (collation != kCollations.end()) return collation;
  const Type element_type = get_element_type(type.declared.type);
  if (element_type == Type::kUnknown) return nullptr;
  return find_collation({{is_float_type(element_type) ? Type::kFloat8Array : Type::kTextArray}});
}

int compare_values(const Value& left, const Value& right, Type type) {
  if (std::holds_alternative<Null>(left) || std::holds_alternative<Null>(right))
    return compare_keys(std::holds_alternative<Null>(left), std::holds_alternative<Null>(right));
  if (is_float_type(type)) return compare_keys(get_float_key(left), get_float_key(right));
  const auto* left_integer = std::get_if<int64_t>(&left);
  const auto* right_integer = std::get_if<int64_t>(&right);
  if (left_integer != nullptr && right_integer != nullptr) return compare_keys(*left_integer, *right_integer);
  if (left_integer != nullptr) return compare_values(std::to_string(*left_integer), right, type);
  if (right_integer != nullptr) return compare_values(left, std::to_string(*right_integer), type);
  const auto get_bytes = [](const Value& value) -> std::string_view {
    if (const auto* blob = std::get_if<Blob>(&value)) return blob->bytes;
    const auto* text = std::get_if<std::string>(&value);
    return text != nullptr ? std::string_view(*text) : "";
  };
  if (is_text_type(type)) return get_bytes(left).compare(get_bytes(right));
  const Collation* collation = find_collation({.declared = {type}, .is_stored_form = false});
  return collation != nullptr ? collation->compare(get_bytes(left), get_bytes(right))
                              : get_bytes(left).compare(get_bytes(right));
}

}  // namespace quorate::sql
