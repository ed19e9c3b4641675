#include "dialect/catalog/stored_columns.h"

#include "dialect/syntax/table_names.h"

namespace quorate::sql {

std::string format_rowid_type(Type type) {
  return type == Type::kInt4 ? "INTEGER /*quorate_key int4*/" : "INTEGER /*quorate_key int8*/";
}

std::optional<Type> find_rowid_type(std::string_view table_sql) {
  for (const Type type : {Type::kInt4, Type::kInt8}) {
    const std::string spelling = format_rowid_type(type);
    const auto starts_spelling = [&](const Token& token, const Token&) {
      return std::string_view(token.text.begin(), table_sql.end()).starts_with(spelling);
    };
    if (table_sql.find(spelling) != std::string_view::npos && has_token(table_sql, starts_spelling))
      return type;
  }
  return std::nullopt;
}

std::string fold_stored_name(const std::string& name, std::string_view sql) {
  std::string lower_name = to_lower(name);
  const auto is_quoted_name = [&](const Token& token, const Token&) {
    return token.is_identifier() && token.kind != TokenKind::kWord && unquote_token(token) == name;
  };
  return lower_name != name && has_token(sql, is_quoted_name) ? name : lower_name;
}

std::string fold_stored_column_name(const std::string& name, std::string_view sql) {
  if (!sql.starts_with("CREATE TABLE")) return fold_stored_name(name, sql);
  std::string lower_name = to_lower(name);
  int depth = 0;
  const auto precedes_quoted_name = [&](const Token& token, const Token& next) {
    depth += static_cast<int>(token.is("(")) - static_cast<int>(token.is(")"));
    return depth == 1 && token.is_any({"(", ","}) && next.kind != TokenKind::kWord &&
           unquote_token(next) == name;
  };
  return lower_name != name && has_token(sql, precedes_quoted_name) ? name : lower_name;
}

}  // namespace quorate::sql
