// Arithmetic and the mathematical functions.
#include "dialect/signatures/signature.h"

namespace quorate::sql {

std::vector<Signature> list_number_signatures() {
  using enum Type;
  std::vector<Signature> signatures = {
      {"+", {kNumeric}, kNumeric, "quorate_numeric_add(0, {0})"},
      {"-", {kNumeric}, kNumeric, "quorate_numeric_subtract(0, {0})"},
      {"+", {kNumeric, kNumeric}, kNumeric, "quorate_numeric_add"},
      {"-", {kNumeric, kNumeric}, kNumeric, "quorate_numeric_subtract"},
      {"*", {kNumeric, kNumeric}, kNumeric, "quorate_numeric_multiply"},
      {"/", {kNumeric, kNumeric}, kNumeric, "quorate_numeric_divide", kInexact},
      {"% mod", {kNumeric, kNumeric}, kNumeric, "quorate_numeric_modulo"},
      {"@ abs", {kNumeric}, kNumeric, "quorate_numeric_abs"},
      {"sign", {kNumeric}, kNumeric, "quorate_numeric_sign"},
      {"ceil ceiling", {kNumeric}, kNumeric, "quorate_numeric_ceil"},
      {"floor", {kNumeric}, kNumeric, "quorate_numeric_floor"},
      {"round", {kNumeric}, kNumeric, "quorate_numeric_round"},
      {"round", {kNumeric, kInt4}, kNumeric, "quorate_numeric_round"},
      {"trunc", {kNumeric}, kNumeric, "quorate_numeric_trunc"},
      {"trunc", {kNumeric, kInt4}, kNumeric, "quorate_numeric_trunc"},
      {"sqrt", {kNumeric}, kNumeric, "quorate_numeric_sqrt", kInexact},
      {"exp", {kNumeric}, kNumeric, "quorate_numeric_exp", kInexact},
      {"ln", {kNumeric}, kNumeric, "quorate_numeric_ln", kInexact},
      {"log log10", {kNumeric}, kNumeric, "quorate_numeric_log(10, {0})", kInexact},
      {"log", {kNumeric, kNumeric}, kNumeric, "quorate_numeric_log", kInexact},
      {"to_char", {kInt4, kText}, kText, "quorate_format_numeric"},
      {"to_char", {kInt8, kText}, kText, "quorate_format_numeric"},
      {"to_char", {kNumeric, kText}, kText, "quorate_format_numeric"},
      {"to_char", {kFloat4, kText}, kText, "quorate_format_float4"},
      {"to_char", {kFloat8, kText}, kText, "quorate_format_float8"},
      {"to_number", {kText, kText}, kNumeric, kPrefixedName},
      {"div", {kNumeric, kNumeric}, kNumeric, kPrefixedName},
      {"gcd", {kNumeric, kNumeric}, kNumeric, "quorate_numeric_gcd"},
      {"lcm", {kNumeric, kNumeric}, kNumeric, "quorate_numeric_lcm"},
      {"gcd lcm", {kInt4, kInt4}, kInt4, kPrefixedName, kMayOverflow},
      {"gcd lcm", {kInt8, kInt8}, kInt8, kPrefixedName, kMayOverflow},
      {"factorial", {kInt8}, kNumeric, kPrefixedName},
      {"scale min_scale", {kNumeric}, kInt4, kPrefixedName},
      {"trim_scale", {kNumeric}, kNumeric, kPrefixedName},
      {"width_bucket", {kNumeric, kNumeric, kNumeric, kInt4}, kInt4, "quorate_numeric_bucket", kMayOverflow},
      {"width_bucket", {kFloat8, kFloat8, kFloat8, kInt4}, kInt4, "quorate_float_bucket", kMayOverflow},
      {"width_bucket", {kAnyElement, kAnyArray}, kInt4, "quorate_array_bucket", kPassesType},
      {"^ pow power", {kNumeric, kNumeric}, kNumeric, "quorate_numeric_power", kInexact},

      {"+ ceil ceiling floor trunc atan sinh cosh tanh asinh", {kFloat8}, kFloat8},
      // SQLite's negation and abs get the sign of zero wrong.
      {"-", {kFloat8}, kFloat8, "({0} * -1.0)"},
      {"@ abs", {kFloat8}, kFloat8, "(abs({0}) + 0.0)"},
      {"+", {kFloat8, kFloat8}, kFloat8, "quorate_float_add"},
      {"-", {kFloat8, kFloat8}, kFloat8, "quorate_float_subtract"},
      {"*", {kFloat8, kFloat8}, kFloat8, "quorate_float_multiply"},
      {"/", {kFloat8, kFloat8}, kFloat8, "quorate_float_divide"},
      // Rounding the result of a double's operation gives that of the float's.
      {"+", {kFloat4}, kFloat4},
      {"-", {kFloat4}, kFloat4, "({0} * -1.0)"},
      {"@ abs", {kFloat4}, kFloat4, "(abs({0}) + 0.0)"},
      {"+", {kFloat4, kFloat4}, kFloat4, "quorate_float4(quorate_float_add({0}, {1}))"},
      {"-", {kFloat4, kFloat4}, kFloat4, "quorate_float4(quorate_float_subtract({0}, {1}))"},
      {"*", {kFloat4, kFloat4}, kFloat4, "quorate_float4(quorate_float_multiply({0}, {1}))"},
      {"/", {kFloat4, kFloat4}, kFloat4, "quorate_float4(quorate_float_divide({0}, {1}))"},
      {"sign", {kFloat8}, kFloat8, "CAST(sign({0}) AS REAL)"},
      {"round", {kFloat8}, kFloat8, "quorate_float_round"},
      {"||/ cbrt", {kFloat8}, kFloat8, "quorate_cube_root"},
      {"cot", {kFloat8}, kFloat8, kPrefixedName},
      {"|/ sqrt", {kFloat8}, kFloat8, "quorate_float_sqrt"},
      {"exp", {kFloat8}, kFloat8, "quorate_float_exp"},
      {"ln", {kFloat8}, kFloat8, "quorate_float_ln"},
      {"log log10", {kFloat8}, kFloat8, "quorate_float_log10"},
      {"^ pow power", {kFloat8, kFloat8}, kFloat8, "quorate_float_power"},
      {"sin", {kFloat8}, kFloat8, "quorate_float_sin"},
      {"cos", {kFloat8}, kFloat8, "quorate_float_cos"},
      {"tan", {kFloat8}, kFloat8, "quorate_float_tan"},
      {"asin", {kFloat8}, kFloat8, "quorate_float_asin"},
      {"acos", {kFloat8}, kFloat8, "quorate_float_acos"},
      {"acosh", {kFloat8}, kFloat8, "quorate_float_acosh"},
      {"atanh", {kFloat8}, kFloat8, "quorate_float_atanh"},
      {"atan2", {kFloat8, kFloat8}, kFloat8},
      {"pi", {}, kFloat8},
      {"degrees", {kFloat8}, kFloat8, "quorate_float_divide({0}, pi() / 180)"},
      {"radians", {kFloat8}, kFloat8, "quorate_float_multiply({0}, pi() / 180)"},
      {"random", {}, kFloat8, "quorate_random"},

      // It makes a call with an argument of unknown type ambiguous, as it is in PostgreSQL.
      {"trunc", {kInterval}, kInterval, "", kUndefined},

      {"round", {kFloat8, kInt8}, kFloat8, "", kSqlite},
      {"log2", {kFloat8}, kFloat8, "", kSqlite},
      {"+", {kUntyped}, kUntyped},
      {"- abs ceil ceiling floor trunc round", {kUntyped}, kUntypedNumber},
      {"+ - * / % mod round log", {kUntyped, kUntyped}, kUntypedNumber},
      {"~ sign", {kUntyped}, kInt4, "", kSqlite},
      {"& | << >>", {kUntyped, kUntyped}, kInt4, "", kSqlite},
  };
  // These make a REAL beside any other type of number a double.
  for (const std::vector<Type>& parameters : {std::vector{kFloat4, kFloat8}, std::vector{kFloat8, kFloat4}}) {
    signatures.insert(signatures.end(), {{"+", parameters, kFloat8, "quorate_float_add"},
                                         {"-", parameters, kFloat8, "quorate_float_subtract"},
                                         {"*", parameters, kFloat8, "quorate_float_multiply"},
                                         {"/", parameters, kFloat8, "quorate_float_divide"}});
  }
  for (const Type integer : {kInt2, kInt4, kInt8}) {
    const std::initializer_list<Signature> integer_signatures = {
        {"+ ~", {integer}, integer},
        {"- abs", {integer}, integer, "", kMayOverflow},
        {"+ - *", {integer, integer}, integer, "", kMayOverflow},
        {"/", {integer, integer}, integer, "quorate_integer_divide({0}, {1}, {b})"},
        {"% mod", {integer, integer}, integer, "quorate_integer_modulo"},
        {"& |", {integer, integer}, integer},
        {"#", {integer, integer}, integer, "quorate_xor"},
        {"@", {integer}, integer, "abs", kMayOverflow},
        {"<<", {integer, kInt4}, integer, "quorate_shift_left({0}, {1}, {b})"},
        {">>", {integer, kInt4}, integer, "quorate_shift_right({0}, {1}, {b})"},
    };
    signatures.insert(signatures.end(), integer_signatures);
  }
  return signatures;
}

}  // namespace quorate::sql
