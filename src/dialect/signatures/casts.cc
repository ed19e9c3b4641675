#include "dialect/signatures/casts.h"

#include <algorithm>
#include <array>

#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

using enum CastContext;
using enum Type;

struct CastRule {
  using Types = std::array<Type, 7>;

  Types sources;
  Types targets;
  CastContext context;
};

// The first match applies. Besides, any type is assigned to text, and text is cast to any type.
constexpr auto kCastRules = std::to_array<CastRule>({
    {{kInt2}, {kInt4, kInt8}, kImplicit},
    {{kInt4}, {kInt8}, kImplicit},
    {{kInt2, kInt4, kInt8}, {kOid, kNumeric, kFloat4, kFloat8}, kImplicit},
    {{kNumeric, kFloat4}, {kFloat4, kFloat8}, kImplicit},
    {{kInt4, kInt8, kNumeric, kFloat4, kFloat8}, {kInt2, kInt4, kInt8, kNumeric, kFloat4}, kAssignment},
    {{kOid}, {kInt4, kInt8}, kAssignment},
    {{kInt4, kBoolean}, {kInt4, kBoolean}, kExplicit},
    {{kInt2, kInt4, kInt8}, {kBytea}, kExplicit},
    {{kBytea}, {kInt2, kInt4, kInt8}, kExplicit},
    {{kDate, kTimestamp}, {kTimestamp, kTimestampTz}, kImplicit},
    {{kTimestamp, kTimestampTz}, {kDate, kTime, kTimestamp}, kAssignment},
    {{kTime}, {kInterval}, kImplicit},
    {{kInterval}, {kTime}, kAssignment},
    {{kCidr}, {kInet}, kImplicit},
    {{kInet}, {kCidr}, kAssignment},
    {{kJson, kJsonb}, {kJson, kJsonb}, kAssignment},
    {{kJsonb}, {kBoolean, kInt2, kInt4, kInt8, kNumeric, kFloat4, kFloat8}, kExplicit},
});

}  // namespace

bool has_cast(Type source, Type target, CastContext context) {
  if (source == target) return true;
  if (is_text_type(target)) return is_text_type(source) || source == kSingleChar || context >= kAssignment;
  if (is_text_type(source) && target == kSingleChar) return context >= kAssignment;
  if (is_text_type(source)) return context == kExplicit || target == kRegClass;
  if (is_object_name_type(target))
    return is_integer_type(source) || (source == kRegProc && target == kRegProcedure);
  if (is_object_name_type(source)) return has_cast(kOid, target, context);
  if (get_element_type(source) != kUnknown && get_element_type(target) != kUnknown)
    return has_cast(get_element_type(source), get_element_type(target), context);
  const auto* rule = std::ranges::find_if(kCastRules, [&](const CastRule& candidate) {
    return std::ranges::count(candidate.sources, source) != 0 &&
           std::ranges::count(candidate.targets, target) != 0;
  });
  return rule != kCastRules.end() && rule->context <= context;
}

Type get_preferred_type(Type type) {
  if (is_number_type(type)) return kFloat8;
  if (is_text_type(type)) return kText;
  return is_datetime_type(type) || type == kTime ? kTimestampTz : type;
}

std::optional<Type> find_common_type(Type first, Type second) {
  if (has_cast(second, first, kImplicit)) return first;
  if (has_cast(first, second, kImplicit)) return second;
  return std::nullopt;
}

}  // namespace quorate::sql
