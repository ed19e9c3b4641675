#include "dialect/catalog/source_names.h"

#include "base/sqlstate.h"
#include "dialect/catalog/source_text.h"

namespace quorate::sql {

TextSyntax get_source_syntax(ObjectKind kind) {
  switch (kind) {
    case ObjectKind::kView:
    case ObjectKind::kTrigger:
      return TextSyntax::kStatement;
    case ObjectKind::kIndex:
      return TextSyntax::kIndexBody;
    case ObjectKind::kFunction:
      return TextSyntax::kFunctionDefinition;
    default:
      return TextSyntax::kExpressions;
  }
}

std::optional<ParsedNames> find_names(const TokenCursor& cursor, TextSyntax syntax) {
  if (cursor.get_token_count() == 0) return std::nullopt;
  try {
    return parse_names(cursor, syntax);
  } catch (const SqlException&) {
    return std::nullopt;
  }
}

std::string get_stored_name(const TokenCursor& cursor, const ObjectPosition& position) {
  std::string name = to_lower(unquote_token(cursor.get_token(position.index)));
  if (position.role == NameRole::kRelationText) {
    try {
      return parse_relation_name(name);
    } catch (const SqlException&) {
      return name;  // A view's argument is not checked when it is created.
    }
  }
  if (!position.has_schema) return name;
  return (name == "public" || name == "main" ? "" : name + ".") +
         to_lower(unquote_token(cursor.get_token(position.index + 2)));
}

TokenRange get_name_range(const ObjectPosition& position) {
  return {position.index, position.index + (position.has_schema ? 3 : 1)};
}

bool has_last_name(const TokenCursor& cursor, const ReferenceUse& reference, std::string_view name) {
  return equals_ignoring_case(unquote_token(cursor.get_token(reference.range.end - 1)), name);
}

bool has_column_reference(const TokenCursor& cursor, const ParsedNames& names, std::string_view column) {
  return std::ranges::any_of(
      names.columns, [&](const ReferenceUse& reference) { return has_last_name(cursor, reference, column); });
}

bool has_column_reference(std::string_view expression, std::string_view column) {
  const TokenCursor cursor(expression);
  return has_column_reference(cursor, parse_names(cursor, TextSyntax::kExpressions), column);
}

}  // namespace quorate::sql
