// Aggregates and window functions.
#include "dialect/signatures/signature.h"

namespace quorate::sql {

std::vector<Signature> list_aggregate_signatures() {
  using enum Type;
  constexpr uint32_t kAccumulated = kAggregate | kHasWindowVariant;
  std::vector<Signature> signatures = {
      {"count", {}, kInt8, "", kAggregate},
      {"count", {kCommon}, kInt8, "", kAggregate},
      {"sum", {kInt2}, kInt8, "", kAggregate},
      {"sum", {kInt4}, kInt8, "", kAggregate},
      {"sum", {kInt8}, kNumeric, "quorate_numeric_sum", kAggregate},
      {"sum", {kNumeric}, kNumeric, "quorate_numeric_sum", kAggregate},
      {"sum", {kFloat4}, kFloat4, "quorate_float4_sum", kAggregate | kHasWindowVariant},
      {"sum", {kFloat8}, kFloat8, "quorate_float_sum", kAggregate | kHasWindowVariant},
      {"avg", {kInt2}, kNumeric, "quorate_numeric_avg", kAggregate | kInexact},
      {"avg", {kInt4}, kNumeric, "quorate_numeric_avg", kAggregate | kInexact},
      {"avg", {kInt8}, kNumeric, "quorate_numeric_avg", kAggregate | kInexact},
      {"avg", {kNumeric}, kNumeric, "quorate_numeric_avg", kAggregate | kInexact},
      {"avg", {kFloat8}, kFloat8, "quorate_float_avg", kAggregate | kHasWindowVariant},
      {"sum", {kInterval}, kInterval, "quorate_interval_sum", kAccumulated},
      {"avg", {kInterval}, kInterval, "quorate_interval_avg", kAccumulated},
      {"variance var_samp", {kFloat8}, kFloat8, "quorate_float_var_samp", kAccumulated},
      {"var_pop", {kFloat8}, kFloat8, "quorate_float_var_pop", kAccumulated},
      {"stddev stddev_samp", {kFloat8}, kFloat8, "quorate_float_stddev_samp", kAccumulated},
      {"stddev_pop", {kFloat8}, kFloat8, "quorate_float_stddev_pop", kAccumulated},
      {"corr covar_pop covar_samp regr_avgx regr_avgy regr_intercept regr_r2 regr_slope regr_sxx regr_sxy "
       "regr_syy",
       {kFloat8, kFloat8},
       kFloat8,
       kPrefixedName,
       kAccumulated},
      {"regr_count", {kFloat8, kFloat8}, kInt8, kPrefixedName, kAccumulated},
      {"any_value", {kCommon}, kCommon, kPrefixedName, kAccumulated},
      {"string_agg", {kBytea, kBytea}, kBytea, "quorate_bytea_agg", kAccumulated},
      // WITHIN GROUP is lowered to these.
      {"?percentile_cont", {kFloat8, kFloat8}, kFloat8, "quorate_percentile_cont", kAggregate},
      {"?percentile_cont", {kFloat8, kFloat8Array}, kFloat8Array, "quorate_percentile_cont", kAggregate},
      {"?percentile_cont", {kInterval, kFloat8}, kInterval, "quorate_percentile_cont", kAggregate},
      {"?percentile_cont", {kInterval, kFloat8Array}, kIntervalArray, "quorate_percentile_cont", kAggregate},
      {"?percentile_disc", {kAnyElement, kFloat8}, kAnyElement, "quorate_percentile_disc", kAggregate},
      {"?percentile_disc", {kAnyElement, kFloat8Array}, kAnyArray, "quorate_percentile_disc", kAggregate},
      {"?mode", {kAnyElement}, kAnyElement, "quorate_mode", kAggregate | kPassesType},
      {"sum avg", {kUntyped}, kUntypedNumber, "", kAggregate},
      {"total", {kAny}, kFloat8, "", kAggregate | kSqlite},
      {"min max", {kCommon}, kCommon, "", kAggregate | kComparing},
      {"min max", {kText}, kText, "", kAggregate | kComparing},
      {"min max", {kChar}, kChar, "", kAggregate | kComparing},
      {"min max", {kUntyped}, kUntyped, "", kAggregate},
      {"min max", {kBoolean}, kUnknown, "", kUndefined},
      {"min max", {kUuid}, kUnknown, "", kUndefined},
      {"min max", {kJsonb}, kUnknown, "", kUndefined},
      {"bool_and every", {kBoolean}, kBoolean, "min", kAggregate},
      {"bool_or", {kBoolean}, kBoolean, "max", kAggregate},

      {"row_number rank dense_rank", {}, kInt8, "", kNeedsWindow},
      {"percent_rank cume_dist", {}, kFloat8, "", kNeedsWindow},
      {"ntile", {kInt4}, kInt4, "", kNeedsWindow},
      {"first_value last_value lag lead", {kCommon}, kCommon, "", kNeedsWindow},
      {"nth_value lag lead", {kCommon, kInt4}, kCommon, "", kNeedsWindow},
      {"lag lead", {kCommon, kInt4, kCommon}, kCommon, "", kNeedsWindow},
  };
  for (const Type type : {kInt2, kInt4, kInt8, kNumeric}) {
    signatures.insert(
        signatures.end(),
        {{"variance var_samp", {type}, kNumeric, "quorate_numeric_var_samp", kAccumulated | kInexact},
         {"var_pop", {type}, kNumeric, "quorate_numeric_var_pop", kAccumulated | kInexact},
         {"stddev stddev_samp", {type}, kNumeric, "quorate_numeric_stddev_samp", kAccumulated | kInexact},
         {"stddev_pop", {type}, kNumeric, "quorate_numeric_stddev_pop", kAccumulated | kInexact}});
    if (type != kNumeric)
      signatures.push_back({"bit_and bit_or bit_xor", {type}, type, kPrefixedName, kAccumulated});
  }
  return signatures;
}

}  // namespace quorate::sql
