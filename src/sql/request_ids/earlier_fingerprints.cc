#include "sql/request_ids/earlier_fingerprints.h"

#include <fmt/format.h>

#include <cmath>

#include "dialect/types/interval.h"

namespace quorate::sql {

std::optional<Fingerprint> find_earlier_copy_fingerprint(const CopyDetails& copy, std::string_view data) {
  const CopyOptions& options = copy.options;
  for (const CopyColumnSet* columns : {&options.forced_nulls, &options.forced_values}) {
    if (columns->has_all || !columns->names.empty()) return std::nullopt;
  }
  std::string encoding;
  const auto append_fields = [&](const auto&... fields) { (encode_to(encoding, fields), ...); };
  append_fields(copy.table, copy.columns, copy.query, options.is_csv, options.header, options.delimiter,
                options.quote, options.escape, options.null_text);
  Hasher hasher;
  hasher.add_long_text(encoding, data);
  return take_fingerprint(hasher);
}

std::vector<Value> restore_earlier_binary_forms(std::vector<Value> parameters, std::span<const Type> types) {
  for (size_t index = 0; index < std::min(parameters.size(), types.size()); ++index) {
    Value& value = parameters[index];
    if (const auto* text = std::get_if<std::string>(&value);
        text != nullptr && types[index] == Type::kInterval) {
      const Interval interval = parse_interval(*text);
      value = fmt::format("{} months {} days {} microseconds", interval.month_count, interval.day_count,
                          interval.duration_us);
    } else if (const auto* number = std::get_if<double>(&value);
               number != nullptr && types[index] == Type::kFloat4 && std::trunc(*number) != *number) {
      // A fraction counted as its shortest text. So did the double that a driver sent instead, since REAL was
      // described as float8.
      value = fmt::to_string(static_cast<float>(*number));
    }
  }
  return parameters;
}

}  // namespace quorate::sql
