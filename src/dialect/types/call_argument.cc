#include "dialect/types/call_argument.h"

#include <fmt/format.h>

#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {

void convert_argument(Value& value, Type source, DeclaredType target) {
  target.is_exact = target.type == Type::kNumeric;
  if (source == Type::kFloat4 && target.is_exact) cast_value(value, source, {Type::kNumeric});
  if (source == Type::kUnknown || target.is_exact) return convert_value(value, target);
  if (source == Type::kNumeric && !is_text_type(target.type) && !is_json_type(target.type))
    convert_value(value, source);
  if (is_number_type(source) && is_integer_type(target.type)) return convert_value(value, target);
  assign_value(value, source, target, get_session_time_zone());
}

std::string format_type_prefix(std::span<const Type> argument_types) {
  std::string prefix;
  for (const Type type : argument_types) prefix += fmt::format("{},", static_cast<uint32_t>(type));
  return prefix + ":";
}

std::optional<JobTarget> parse_job_target(const Value& value) {
  if (const auto* name = std::get_if<std::string>(&value)) return JobTarget{*name};
  const auto* blob = std::get_if<Blob>(&value);
  if (blob == nullptr) return std::nullopt;
  auto [oids, name] = split_once(blob->bytes, ':');
  JobTarget target{name};
  while (!oids.empty()) {
    const auto [oid_text, rest] = split_once(oids, ',');
    uint32_t oid = 0;
    if (!parse_number(oid_text, oid)) return std::nullopt;
    target.argument_types.push_back(get_type_from_oid(oid));
    oids = rest;
  }
  return target;
}

}  // namespace quorate::sql
