#include "backup/sqlite_type_names.h"

#include "dialect/syntax/parser.h"

namespace quorate::backup {
namespace {

bool has_unknown_word(const sql::TokenCursor& cursor, sql::TokenRange type_range) {
  for (uint32_t index = type_range.begin; index < type_range.end; ++index) {
    const sql::Token& word = cursor.get_token(index);
    if (word.is("MONEY")) return false;  // It stays refused: an untyped column would compute inexactly.
    if (word.is("CITEXT") ||
        (word.is_identifier() && sql::parse_declared_type(word.text).type == sql::Type::kUnknown)) {
      return true;
    }
  }
  return false;
}

}  // namespace

std::string replace_unsupported_types(std::string_view definition) {
  sql::TokenCursor cursor(definition);
  if (!cursor.accept_sequence({"CREATE", "TABLE"})) return std::string(definition);
  sql::Rewriter rewriter(cursor);
  sql::Parser parser(cursor, rewriter);
  parser.parse_table_name();
  std::string text;
  size_t copied_size = 0;
  for (const sql::ColumnDefinition& column : parser.parse_table_definition().columns) {
    const bool is_strict_table = cursor.peek_token().is("STRICT") || cursor.peek_token(3).is("STRICT");
    if (is_strict_table || !has_unknown_word(cursor, column.type_range)) continue;
    const size_t offset = cursor.get_offset(cursor.get_token(column.type_range.begin));
    text += definition.substr(copied_size, offset - copied_size);
    // Outside a STRICT table, ANY has the NUMERIC affinity under which the file stored the values.
    text += column.type.type != sql::Type::kUnknown ? format_type_name(column.type) : "ANY";
    copied_size = offset + cursor.get_text(column.type_range).size();
  }
  return text.append(definition.substr(copied_size));
}

}  // namespace quorate::backup
