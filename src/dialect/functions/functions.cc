#include "dialect/functions/functions.h"

#include <re2/re2.h>

#include <bit>
#include <cmath>
#include <cstring>

#include "base/error.h"
#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"
#include "dialect/types/datetime.h"
#include "dialect/types/decimal.h"

// Views, triggers, defaults and indexes store calls of these functions, so their names and arguments are
// part of the database format. Clients can call them too, so they check their arguments.

namespace quorate::sql {
namespace {

using Arguments = std::span<Value>;

int64_t get_integer(Value& argument) {
  convert_value(argument, Type::kInt8);
  return std::get<int64_t>(argument);
}

int32_t get_modifier(Value& argument) {
  convert_value(argument, Type::kInt4);
  return static_cast<int32_t>(get_integer(argument));
}

// Limits a scale to the range in which it has an effect.
int32_t get_scale(Value& argument) {
  return std::clamp(get_modifier(argument), -1000, 1000);
}

const std::string& get_text(Value& argument) {
  convert_value(argument, Type::kText);
  return std::get<std::string>(argument);
}

int64_t get_time(Value& argument) {
  return parse_datetime(get_text(argument), Type::kTimestampTz);
}

// Makes `function` return NULL if any argument is NULL.
template <Value (*function)(Arguments)>
Value call_strict(Arguments arguments) {
  const auto is_null = [](const Value& argument) { return std::holds_alternative<Null>(argument); };
  return std::ranges::any_of(arguments, is_null) ? Value() : function(arguments);
}

// The arguments are the value, its type's OID, and the target's OID, length and scale.
template <void (*convert)(Value&, Type, const DeclaredType&)>
Value call_conversion(Arguments arguments) {
  const auto get_type = [&](size_t index) { return static_cast<Type>(get_modifier(arguments[index])); };
  convert(arguments[0], get_type(1), {get_type(2), get_modifier(arguments[3]), get_scale(arguments[4])});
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

Value add_days(Arguments arguments) {
  return format_datetime(
      add_time_units(get_time(arguments[0]), get_integer(arguments[1]), kMicrosecondsPerDay), Type::kDate);
}

// Takes the operands of "days + date" in their order.
Value add_to_days(Arguments arguments) {
  std::swap(arguments[0], arguments[1]);
  return add_days(arguments);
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

Value subtract_dates(Arguments arguments) {
  return (get_time(arguments[0]) - get_time(arguments[1])) / kMicrosecondsPerDay;
}

Value shift_time(Arguments arguments) {
  return format_timestamp(
      add_interval(get_time(arguments[0]), get_text(arguments[1]), get_integer(arguments[2])));
}

Value truncate_timestamp(Arguments arguments) {
  return format_timestamp(truncate_time(get_time(arguments[1]), get_text(arguments[0])));
}

Value extract_field(Arguments arguments) {
  return extract_time_field(get_time(arguments[1]), get_text(arguments[0]));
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
  return format_written_decimal(get_text(arguments[0]));
}

Value fold_text_case(Arguments arguments) {
  return fold_case(get_text(arguments[0]));
}

// Ignores NULLs.
std::string join_texts(std::string_view separator, Arguments arguments) {
  std::string joined;
  std::string_view next_separator;
  for (Value& argument : arguments) {
    if (std::holds_alternative<Null>(argument)) continue;
    joined.append(std::exchange(next_separator, separator)).append(get_text(argument));
    if (joined.size() > limits::kMaxValueBytes) break;  // SQLite refuses the result.
  }
  return joined;
}

Value concatenate_texts(Arguments arguments) {
  return join_texts("", arguments);
}

Value concatenate_with_separator(Arguments arguments) {
  if (arguments.empty() || std::holds_alternative<Null>(arguments[0])) return {};
  return join_texts(get_text(arguments[0]), arguments.subspan(1));
}

// A negative count is that of the characters to drop from the other end.
template <bool is_left>
Value take_characters(Arguments arguments) {
  const std::string& text = get_text(arguments[0]);
  const auto length = static_cast<int64_t>(count_characters(text));
  const int64_t count = std::clamp(get_integer(arguments[1]), -length, length);
  const int64_t kept_count = count < 0 ? length + count : count;
  if (is_left) return std::string(get_text_prefix(text, kept_count));
  return text.substr(get_text_prefix(text, length - kept_count).size());
}

template <bool is_case_sensitive>
Value match_pattern(Arguments arguments) {
  thread_local std::optional<RE2> compiled;
  const std::string& pattern = get_text(arguments[1]);
  if (!compiled || compiled->pattern() != pattern) {
    RE2::Options options(RE2::Quiet);
    options.set_case_sensitive(is_case_sensitive);
    options.set_dot_nl(true);
    compiled.emplace(pattern, options);
  }
  if (!compiled->ok()) {
    throw SqlException(sqlstate::kInvalidRegularExpression,
                       "invalid regular expression: " + quote_for_message(compiled->error()));
  }
  return int64_t{RE2::PartialMatch(get_text(arguments[0]), *compiled)};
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
    {"quorate_add", 2, call_strict<compute_numeric<std::plus<>>>},
    {"quorate_subtract", 2, call_strict<compute_numeric<std::minus<>>>},
    {"quorate_multiply", 2, call_strict<compute_numeric<std::multiplies<>>>},
    {"quorate_divide", 2, call_strict<compute_numeric<std::divides<>>>},
    {"quorate_modulo", 2, call_strict<compute_numeric<std::modulus<>>>},
    {"quorate_round", 2, call_strict<round_numeric>},
    {"quorate_add_days", 2, call_strict<add_days>},
    {"quorate_subtract_dates", 2, call_strict<subtract_dates>},
    {"quorate_add_interval", 3, call_strict<shift_time>},
    {"quorate_parse_number", 1, convert_to_number},
    {"quorate_format_numeric", 1, call_strict<format_numeric_parameter>},
    {"quorate_fold_case", 1, call_strict<fold_text_case>},
    {"quorate_match", 2, call_strict<match_pattern<true>>},
    {"quorate_match_any_case", 2, call_strict<match_pattern<false>>},
    {"quorate_add_to_days", 2, call_strict<add_to_days>},
    {"quorate_concat", -1, concatenate_texts},
    {"quorate_concat_ws", -1, concatenate_with_separator},
    {"quorate_left", 2, call_strict<take_characters<true>>},
    {"quorate_right", 2, call_strict<take_characters<false>>},
    {"greatest", -1, choose_extreme<std::greater<>>},
    {"least", -1, choose_extreme<std::less<>>},
    {"date_trunc", 2, call_strict<truncate_timestamp>},
    {"date_part", 2, call_strict<extract_field>},
});

constexpr auto kAggregateFunctions = std::to_array<AggregateFunction>({
    {"quorate_sum", accumulate_row<1>, accumulate_row<-1>, get_sum_result<false>},
    {"quorate_avg", accumulate_row<1>, accumulate_row<-1>, get_sum_result<true>},
});

}  // namespace

std::span<const ScalarFunction> get_scalar_functions() {
  return kScalarFunctions;
}

std::span<const AggregateFunction> get_aggregate_functions() {
  return kAggregateFunctions;
}

}  // namespace quorate::sql
