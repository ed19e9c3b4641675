#include "dialect/catalog/stored_columns.h"

#include "dialect/syntax/table_names.h"

namespace quorate::sql {
namespace {

bool has_type_spelling(std::string_view table_sql, std::string_view spelling) {
  const auto starts_spelling = [&](const Token& token, const Token&) {
    return std::string_view(token.text.begin(), table_sql.end()).starts_with(spelling);
  };
  return table_sql.find(spelling) != std::string_view::npos && has_token(table_sql, starts_spelling);
}

}  // namespace

std::string format_rowid_type(Type type, bool is_serial) {
  if (type != Type::kInt4) return "INTEGER /*quorate_key int8*/";
  return is_serial ? "INTEGER /*quorate_key serial*/" : "INTEGER /*quorate_key int4*/";
}

bool has_serial_rowid_type(std::string_view table_sql) {
  return has_type_spelling(table_sql, format_rowid_type(Type::kInt4, /*is_serial=*/true));
}

std::optional<Type> find_rowid_type(std::string_view table_sql) {
  for (const Type type : {Type::kInt4, Type::kInt8}) {
    if (has_type_spelling(table_sql, format_rowid_type(type, /*is_serial=*/false))) return type;
  }
  return has_serial_rowid_type(table_sql) ? std::optional(Type::kInt4) : std::nullopt;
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
