// Aggregates and window functions.
#include "dialect/signatures/signature.h"

namespace quorate::sql {

std::vector<Signature> list_aggregate_signatures() {
  using enum Type;
  return {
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
      {"sum avg", {kInterval}, kInterval, "", kUnsupported},
      {"sum avg", {kUntyped}, kUntypedNumber, "", kAggregate},
      {"total", {kAny}, kFloat8, "", kAggregate | kSqlite},
      {"min max", {kCommon}, kCommon, "", kAggregate | kComparing},
      {"min max", {kText}, kText, "", kAggregate},
      {"min max", {kChar}, kChar, "", kAggregate},
      {"min max", {kUntyped}, kUntyped, "", kAggregate},
      {"min max", {kBoolean}, kUnknown, "", kUndefined},
      {"min max", {kUuid}, kUnknown, "", kUndefined},
      {"min max", {kJsonb}, kUnknown, "", kUndefined},
      {"bool_and", {kBoolean}, kBoolean, "min", kAggregate},
      {"bool_or", {kBoolean}, kBoolean, "max", kAggregate},

      {"row_number rank dense_rank", {}, kInt8, "", kNeedsWindow},
      {"percent_rank cume_dist", {}, kFloat8, "", kNeedsWindow},
      {"ntile", {kInt4}, kInt4, "", kNeedsWindow},
      {"first_value last_value lag lead", {kCommon}, kCommon, "", kNeedsWindow},
      {"nth_value lag lead", {kCommon, kInt4}, kCommon, "", kNeedsWindow},
      {"lag lead", {kCommon, kInt4, kCommon}, kCommon, "", kNeedsWindow},
  };
}

}  // namespace quorate::sql
