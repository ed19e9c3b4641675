// Resolves the operators and functions that PostgreSQL and SQLite both have, with different meanings. They
// have SQLite's meaning only for SQLite's values: those that are untyped or come from its own functions.
#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/resolve/polymorphism.h"
#include "dialect/resolve/resolver.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

using enum Type;

bool has_constant_prefix(const Expression& expression, char prefix) {
  const auto* text = expression.constant ? std::get_if<std::string>(&*expression.constant) : nullptr;
  return text != nullptr && strip_leading_whitespace(*text).starts_with(prefix);
}

bool is_json_path(const Expression& key) {
  if (!has_constant_prefix(key, '$')) return false;
  const auto& text = std::get<std::string>(*key.constant);
  return text == "$" || text.starts_with("$.") || text.starts_with("$[");
}

bool is_strict_value(const Expression& expression) {
  return expression.is_flexible ? expression.type.typing == Typing::kStrict : expression.type.is_strict();
}

}  // namespace

std::optional<bool> Resolver::has_sqlite_meaning(const Expression& call, std::string_view name) const {
  if (name == "current_time") return !has_strict_typing();
  if (call.operands.empty()) return std::nullopt;
  const Expression& first = call.operands.front();
  if (name == "->" || name == "->>") {
    const bool has_path = is_json_path(call.operands.back());
    if (has_path && is_strict_value(first) && is_json_type(first.get_type())) {
      cursor_.throw_unsupported(call.token_index, fmt::format("a path as the key of {}", name),
                                "Apply -> once for each key, or use json_extract(value, path).");
    }
    return (has_path && !first.is_flexible && is_text_type(first.get_type())) || !is_strict_value(first);
  }

  // SQLite takes the pattern first, and PostgreSQL the text.
  if (name == "like" && has_strict_typing() && call.operands.size() == 2 &&
      std::ranges::all_of(call.operands, is_strict_value))
    cursor_.throw_unsupported(call.token_index, "the function like", "Use the operator LIKE.");
  if (name == "json_object") {
    return call.operands.size() > 2 || !has_strict_typing() ||
           !(has_constant_prefix(first, '{') || get_element_type(first.get_type()) != kUnknown ||
             (first.is_flexible && first.parameter_number != 0));
  }
  if (name == "json_array") return !std::ranges::all_of(call.operands, is_strict_value);
  if (name == "format") {
    // Only PostgreSQL has this syntax of a cast.
    const bool has_postgres_cast =
        cursor_.get_token(skip_parentheses(first).token_index).is("::") && has_strict_typing();
    return !is_strict_value(first) && !has_postgres_cast;
  }
  if (call.operands.size() > 1) return std::nullopt;
  if (name == "json")
    return !has_strict_typing() || !is_strict_value(first) ||
           (!is_text_type(first.get_type()) && !is_json_type(first.get_type()));
  if (name == "json_array_length") return !is_strict_value(first);
  if (name != "date" || is_datetime_type(first.get_type())) return std::nullopt;
  return !is_strict_value(first) || is_number_type(first.get_type()) || first.constant == Value("now");
}

// In ROWS FROM, json_each and jsonb_each are PostgreSQL's functions. Does nothing for a call of SQLite's.
void Resolver::lower_json_each(const TableReference& table) {
  const bool is_jsonb_each = equals_ignoring_case(table.name, "jsonb_each") && has_strict_typing();
  if ((!is_jsonb_each && !equals_ignoring_case(table.name, "json_each")) || table.arguments.size() != 1)
    return;
  const Expression& object = table.arguments.front();
  const bool may_be_object =
      object.constant ? has_constant_prefix(object, '{') : object.is_flexible && has_strict_typing();
  if (!is_strict_value(object) || !(is_json_type(object.get_type()) || may_be_object)) return;
  const TokenRange call{table.name_range.begin, object.range.end + 1};
  restart_translation(cursor_, {{call, fmt::format("ROWS FROM ({})", cursor_.get_text(call))}});
}

void Resolver::type_json_array(Expression& call) {
  const bool is_jsonb = std::ranges::count(call.operands, kJsonb, &Expression::get_type) != 0;
  for (Expression& element : call.operands) {
    coercer_.suggest_type(element, {kText});
    convert_to_json_text(element, coercer_);
  }
  rewrite_call(call, "quorate_json_array", rewriter_);
  call.type = {{kJson}};
  if (is_jsonb) coercer_.cast_to(call, {kJsonb});
}

}  // namespace quorate::sql
