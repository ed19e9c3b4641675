#include "dialect/lower/enum_calls.h"

#include <fmt/ranges.h>

#include "dialect/catalog/enums.h"
#include "dialect/syntax/lowering.h"

namespace quorate::sql {

void lower_enum_call(const Expression& call, const std::string& name, Schema& schema, bool is_stored,
                     const TokenCursor& cursor) {
  const DeclaredType type{call.operands.back().get_type()};
  std::map<int64_t, std::string> literals_by_position;
  for (const auto& [label, position] : schema.find_enum(type.type)->positions)
    literals_by_position[position] = quote_literal(label);
  std::vector<std::string> literals;
  literals.reserve(literals_by_position.size());
  for (auto& [position, literal] : literals_by_position) literals.push_back(std::move(literal));
  if (is_stored || cursor.get_token(0).is_any({"CREATE", "ALTER"}) || call.operands.size() != 1 ||
      literals.empty() || !Token{.text = name}.is_any({"enum_first", "enum_last", "enum_range"}))
    cursor.throw_unsupported(call.token_index, "this call of " + name);
  const std::string type_name = format_written_type(schema, type);
  const std::string value =
      name == "enum_range" ? fmt::format("ARRAY[{}]::{}[]", fmt::join(literals, ", "), type_name)
                           : (name == "enum_first" ? literals.front() : literals.back()) + "::" + type_name;
  restart_translation(cursor, {{call.range, fmt::format("(SELECT {} AS {})", value, name)}});
}

}  // namespace quorate::sql
