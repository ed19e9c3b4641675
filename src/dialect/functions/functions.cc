#include "dialect/functions/functions.h"

#include <bit>
#include <cmath>
#include <cstring>

#include "dialect/functions/arguments.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"
#include "dialect/types/decimal.h"

namespace quorate::sql {
namespace {

int32_t get_modifier(Value& argument) {
  convert_value(argument, Type::kInt4);
  return static_cast<int32_t>(get_integer_argument(argument));
}

// Limits a scale to the range in which it has an effect.
int32_t get_scale(Value& argument) {
  return std::clamp(get_modifier(argument), -1000, 1000);
}

// The arguments are the value, its type's OID, and the target's OID, length and scale.
template <void (*convert)(Value&, Type, const DeclaredType&, TimeZone), bool uses_time_zone = false>
Value call_conversion(Arguments arguments) {
  const auto get_type = [&](size_t index) { return static_cast<Type>(get_modifier(arguments[index])); };
  convert(arguments[0], get_type(1), {get_type(2), get_modifier(arguments[3]), get_scale(arguments[4])},
          uses_time_zone ? get_session_time_zone() : TimeZone());
  return std::move(arguments[0]);
}

template <typename Operation>
Value compute_numeric(Arguments arguments) {
  return Operation()(Decimal::convert_from_value(arguments[0]), Decimal::convert_from_value(arguments[1]))
      .convert_to_value();
}

Value round_numeric(Arguments arguments) {
  return Decimal::convert_from_value(arguments[0]).round_to_scale(get_scale(arguments[1])).convert_to_value();
}

// Ignores NULLs, unlike SQLite's min and max.
template <typename Comparison>
Value choose_extreme(Arguments arguments) {
  const auto get_key = [](const Value& value) -> std::variant<long double, std::string_view> {
    if (const auto* integer = std::get_if<int64_t>(&value)) return static_cast<long double>(*integer);
    if (const auto* real = std::get_if<double>(&value)) return *real;
    const auto* text = std::get_if<std::string>(&value);
    return text != nullptr ? *text : std::get<Blob>(value).bytes;
  };
  Value extreme;
  for (Value& argument : arguments) {
    if (std::holds_alternative<Null>(argument)) continue;
    if (std::holds_alternative<Null>(extreme) || Comparison()(get_key(argument), get_key(extreme))) {
      extreme = std::move(argument);
    }
  }
  return extreme;
}

// Returns the integer or the fraction that the text spells, or else the argument.
Value convert_to_number(Arguments arguments) {
  if (const auto* text = std::get_if<std::string>(&arguments[0])) {
    if (int64_t integer = 0; parse_number(*text, integer) && std::to_string(integer) == *text) return integer;
    if (double real = 0; parse_number(*text, real) && std::isfinite(real) && contains_character(*text, '.'))
      return real;
  }
  return std::move(arguments[0]);
}

Value format_numeric_parameter(Arguments arguments) {
  return format_written_decimal(get_text_argument(arguments[0]));
}

struct NumericSum {
  Decimal total;
  int64_t row_count;
};
static_assert(sizeof(NumericSum) == sizeof(AggregateState));

template <int direction>
void accumulate_row(AggregateState& state, const Value& argument) {
  if (std::holds_alternative<Null>(argument)) return;
  auto sum = std::bit_cast<NumericSum>(state);
  const Decimal term = Decimal::convert_from_value(argument);
  sum.total = direction > 0 ? sum.total + term : sum.total - term;
  sum.row_count += direction;
  std::memcpy(state.data(), &sum, sizeof(sum));
}

template <bool is_average>
Value get_sum_result(const AggregateState& state) {
  const auto sum = std::bit_cast<NumericSum>(state);
  if (sum.row_count == 0) return {};
  return (is_average ? sum.total / Decimal(sum.row_count) : sum.total).convert_to_value();
}

constexpr auto kScalarFunctions = std::to_array<ScalarFunction>({
    {"quorate_assign", 5, call_strict<call_conversion<assign_value>>},
    {"quorate_cast", 5, call_strict<call_conversion<cast_value>>},
    {"quorate_local_assign", 5, call_strict<call_conversion<assign_value, true>>, true},
    {"quorate_local_cast", 5, call_strict<call_conversion<cast_value, true>>, true},
    {"quorate_add", 2, call_strict<compute_numeric<std::plus<>>>},
    {"quorate_subtract", 2, call_strict<compute_numeric<std::minus<>>>},
    {"quorate_multiply", 2, call_strict<compute_numeric<std::multiplies<>>>},
    {"quorate_divide", 2, call_strict<compute_numeric<std::divides<>>>},
    {"quorate_modulo", 2, call_strict<compute_numeric<std::modulus<>>>},
    {"quorate_round", 2, call_strict<round_numeric>},
    {"quorate_parse_number", 1, convert_to_number},
    {"quorate_format_numeric", 1, call_strict<format_numeric_parameter>},
    {"greatest", -1, choose_extreme<std::greater<>>},
    {"least", -1, choose_extreme<std::less<>>},
});

constexpr auto kAggregateFunctions = std::to_array<AggregateFunction>({
    {"quorate_sum", accumulate_row<1>, accumulate_row<-1>, get_sum_result<false>},
    {"quorate_avg", accumulate_row<1>, accumulate_row<-1>, get_sum_result<true>},
});

}  // namespace

std::span<const ScalarFunction> get_scalar_functions() {
  static const auto kAllFunctions = [] {
    std::vector<ScalarFunction> functions(kScalarFunctions.begin(), kScalarFunctions.end());
    for (const auto part : {get_text_functions(), get_json_functions(), get_datetime_functions()})
      functions.insert(functions.end(), part.begin(), part.end());
    return functions;
  }();
  return kAllFunctions;
}

std::span<const AggregateFunction> get_aggregate_functions() {
  return kAggregateFunctions;
}

}  // namespace quorate::sql
