#include "dialect/catalog/source_names.h"

#include "base/sqlstate.h"
#include "dialect/catalog/domains.h"
#include "dialect/catalog/source_text.h"
#include "dialect/catalog/sql_function.h"
#include "dialect/syntax/search_path.h"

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

std::set<std::string> list_named_objects(std::string_view text, TextSyntax syntax, NameRole role) {
  const TokenCursor cursor(text);
  const ParsedNames parsed = find_names(cursor, syntax).value_or(ParsedNames());
  std::set<std::string> names;
  for (const ObjectPosition& position : parsed.objects) {
    if (role == (position.role == NameRole::kRelationText ? NameRole::kRelation : position.role))
      names.insert(get_stored_name(cursor, position));
  }
  return names;
}

std::set<std::string> list_named_objects(const CatalogEntry& entry, NameRole role) {
  if (entry.kind == ObjectKind::kSequence) return {};
  std::set<std::string> names =
      list_named_objects(entry.source.empty() ? entry.get_property(property::kFormerSource) : entry.source,
                         get_source_syntax(entry.kind), role);
  if (entry.kind == ObjectKind::kDomain)
    names.merge(
        list_named_objects(entry.get_property(property::kDomainDefault), TextSyntax::kExpressions, role));
  if (entry.kind != ObjectKind::kFunction) return names;
  const SqlFunction function = parse_sql_function(entry);
  if (!function.has_string_body) return names;
  const std::vector<std::string> schemas = parse_search_path(function.search_path.value_or(""), "");
  for (const std::string& name : list_named_objects(function.query, TextSyntax::kStatement, role)) {
    names.insert(name);
    for (const std::string& schema : schemas) names.insert(to_lower(schema) + "." + name);
  }
  return names;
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
