#include "dialect/functions/collations.h"

#include <array>
#include <tuple>

#include "base/error.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/jsonb.h"

namespace quorate::sql {
namespace {

// `digits` has no sign, no exponent and no redundant leading zero.
auto get_magnitude_key(std::string_view digits) {
  const auto [whole, fraction] = split_once(digits, '.');
  return std::tuple(whole.size(), whole, fraction.substr(0, fraction.find_last_not_of('0') + 1));
}

int compare_exact_numerics(std::string_view left, std::string_view right) {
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

constexpr auto kCollations = std::to_array<Collation>({
    {"quorate_numeric", Type::kNumeric, compare_exact_numerics},
    {"quorate_jsonb", Type::kJsonb, compare_jsonb},
});

}  // namespace

const Collation kPaddedCollation{"RTRIM", Type::kChar, compare_padded_texts};

std::span<const Collation> get_collations() {
  return kCollations;
}

const Collation* find_collation(const ValueType& type) {
  if (type.declared.type == Type::kNumeric && type.is_stored_form) return nullptr;
  const auto* collation = std::ranges::find(kCollations, type.declared.type, &Collation::type);
  return collation != kCollations.end() ? collation : nullptr;
}

}  // namespace quorate::sql
