#include "dialect/functions/functions.h"

#include <cmath>

#include "base/error.h"
#include "base/sqlstate.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/collations.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"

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

// Likewise for texts in the collation that the first argument names.
template <typename Comparison>
Value choose_collated_extreme(Arguments arguments) {
  const auto is_named = [&](const Collation& candidate) {
    return !arguments.empty() && arguments[0] == Value(candidate.name);
  };
  const auto found = std::ranges::find_if(get_collations(), is_named);
  const Collation* collation = found != get_collations().end() ? &*found : &kPaddedCollation;
  if (!is_named(*collation)) throw SqlException(sqlstate::kUndefinedObject, "no such collation");
  Value extreme;
  for (Value& argument : arguments.subspan(1)) {
    if (std::holds_alternative<Null>(argument)) continue;
    if (std::holds_alternative<Null>(extreme) ||
        Comparison()(collation->compare(get_text_argument(argument), get_text_argument(extreme)), 0)) {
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

// pg_input_is_valid. Takes a text and the name of a type.
Value test_input(Arguments arguments) {
  const std::string& name = get_text_argument(arguments[1]);
  DeclaredType type = parse_written_type(name);
  if (type.type == Type::kUnknown) throw SqlException(make_unknown_type_error(name));
  type.is_exact = type.type == Type::kNumeric;
  // PostgreSQL has more values than Quorate: huge numbers, far years and arrays with bounds.
  const std::string text = to_lower(get_text_argument(arguments[0]));
  try {
    check_array_input(text, type.type);
    convert_input_value(arguments[0], type);
    return int64_t{1};
  } catch (const SqlException& exception) {
    const Error& error = exception.get_error();
    const bool is_unsupported =
        (type.type == Type::kNumeric &&
         ((type.length < 0 && error.sqlstate == sqlstate::kNumericValueOutOfRange) ||
          contains_character(text, 'e'))) ||
        (get_element_type(type.type) != Type::kUnknown && resembles_stored_array(text)) ||
        error.message.find("years 1 to 9999") != std::string::npos;
    if (is_unsupported || !error.sqlstate.starts_with("22")) throw;
    return int64_t{0};
  }
}

// Takes the number of actions that MERGE has chosen for one row of its target.
Value check_merged_row(Arguments arguments) {
  if (get_integer_argument(arguments[0]) == 1) return int64_t{1};
  throw SqlException(Error{.sqlstate = sqlstate::kCardinalityViolation,
                           .message = "MERGE command cannot affect row a second time",
                           .hint = "Ensure that not more than one source row matches any one target row."});
}

constexpr auto kScalarFunctions = std::to_array<ScalarFunction>({
    {"quorate_pg_input_is_valid", 2, call_strict<test_input>, true},
    {"quorate_assign", 5, call_strict<call_conversion<assign_value>>},
    {"quorate_cast", 5, call_strict<call_conversion<cast_value>>},
    {"quorate_local_assign", 5, call_strict<call_conversion<assign_value, true>>, true},
    {"quorate_local_cast", 5, call_strict<call_conversion<cast_value, true>>, true},
    {"quorate_parse_number", 1, convert_to_number},
    {"quorate_check_merged_row", 1, call_strict<check_merged_row>},
    {"quorate_greatest", -1, choose_collated_extreme<std::greater<>>},
    {"quorate_least", -1, choose_collated_extreme<std::less<>>},
    {"greatest", -1, choose_extreme<std::greater<>>},
    {"least", -1, choose_extreme<std::less<>>},
});

}  // namespace

void throw_invalid_argument(std::string message) {
  throw SqlException(sqlstate::kDataException, std::move(message));
}

std::span<const ScalarFunction> get_scalar_functions() {
  static const auto kAllFunctions = [] {
    std::vector<ScalarFunction> functions(kScalarFunctions.begin(), kScalarFunctions.end());
    for (const auto part :
         {get_integer_functions(),     get_network_functions(),       get_float_functions(),
          get_numeric_functions(),     get_text_functions(),          get_json_functions(),
          get_datetime_functions(),    get_key_cast_functions(),      get_array_functions(),
          get_record_functions(),      get_packing_functions(),       get_string_functions(),
          get_binary_functions(),      get_regexp_functions(),        get_math_functions(),
          get_time_format_functions(), get_number_format_functions(), get_interval_functions(),
          get_json_constructors(),     get_jsonb_functions(),         get_json_path_functions(),
          get_trigram_functions(),     get_utility_functions()})
      functions.insert(functions.end(), part.begin(), part.end());
    return functions;
  }();
  return kAllFunctions;
}

}  // namespace quorate::sql
