#include "dialect/syntax/string_forms.h"

#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/lowering.h"
#include "dialect/syntax/statement.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

std::string_view get_separator(const Token& token, const Token& next) {
  return {token.text.end(), next.text.begin()};
}

bool is_plain_string(const Token& token) {
  return token.kind == TokenKind::kString && token.text.starts_with('\'');
}

bool continues_string(const Token& token, const Token& next) {
  if (!is_plain_string(next) || token.kind != TokenKind::kString || !token.text.ends_with('\'')) return false;
  const std::string_view separator = get_separator(token, next);
  return separator.find_first_of("\r\n") != std::string_view::npos &&
         separator.find("/*") == std::string_view::npos;
}

// Consumes the token at `index` and its further parts, and returns their content.
std::string read_parts(const TokenCursor& cursor, uint32_t& index) {
  std::string source(cursor.get_token(index).text);
  const TokenKind kind = cursor.get_token(index).kind;
  for (++index; continues_string(cursor.get_token(index - 1), cursor.get_token(index)); ++index)
    source.replace(source.size() - 1, 1, cursor.get_token(index).text.substr(1));
  return unquote_token({kind, source});
}

// There are no arrays of regtype and the like, but one of OIDs compares alike.
std::string format_name_array(const std::string& text, std::string_view type_name) {
  std::vector<std::string> elements;
  for (const Value& name : parse_array(text, Type::kText))
    elements.push_back(fmt::format(
        "{}::{}::oid", name == Value() ? "NULL" : quote_literal(std::get<std::string>(name)), type_name));
  return fmt::format("ARRAY[{}]", fmt::join(elements, ", "));
}

}  // namespace

std::vector<SourceEdit> list_string_form_edits(const TokenCursor& cursor) {
  std::vector<SourceEdit> edits;
  for (uint32_t begin = 0, index = 1; index < cursor.get_token_count(); begin = index++) {
    const Token& first = cursor.get_token(begin);
    const Token& second = cursor.get_token(index);
    if (first.kind == TokenKind::kString && second.is("::") &&
        cursor.get_token(begin - 2).is_any({"ANY", "ALL"}) && cursor.get_token(begin + 3).is("[") &&
        is_object_name_type(parse_written_type(cursor.get_token(begin + 2).text).type)) {
      index = begin + 5;
      edits.push_back(
          {{begin, index}, format_name_array(unquote_token(first), cursor.get_token(begin + 2).text)});
      continue;
    }
    if (second.kind != TokenKind::kString && !second.is("&")) continue;
    const Token& third = cursor.get_token(begin + 2);
    std::string text;
    if (continues_string(first, second)) {
      text = quote_literal(read_parts(cursor, --index));
    } else if (first.is("N") && is_plain_string(second) && get_separator(first, second).empty()) {
      text = " CAST(" + quote_literal(read_parts(cursor, index)) + " AS bpchar)";
    } else if (first.is("U") && second.is("&") && third.text.begin() == first.text.end() + 1 &&
               (is_plain_string(third) || third.text.starts_with('"'))) {
      text = read_parts(cursor, ++index);
      std::string escape = "\\";
      if (cursor.get_token(index).is("UESCAPE") && cursor.get_token(index + 1).kind == TokenKind::kString)
        escape = read_parts(cursor, ++index);
      if (escape.size() != 1 || absl::ascii_isxdigit(escape[0]) ||
          contains_character("+'\" \t\r\n", escape[0]))
        cursor.throw_error(index - 1, sqlstate::kSyntaxError, "invalid Unicode escape character");
      text = decode_unicode_escapes(text, escape[0], /*allows_letter_forms=*/false);
      text = is_plain_string(third) ? quote_literal(text) : quote_identifier(text);
    } else {
      continue;
    }
    edits.push_back({{begin, index}, std::move(text)});
  }
  return edits;
}

void lower_string_forms(const TokenCursor& cursor) {
  if (std::vector<SourceEdit> edits = list_string_form_edits(cursor); !edits.empty())
    restart_translation(cursor, std::move(edits));
}

std::string simplify_string_forms(std::string_view text) {
  const TokenCursor cursor(text);
  std::vector<SourceEdit> edits = list_string_form_edits(cursor);
  return edits.empty() ? std::string(text)
                       : apply_edits(cursor, {0, cursor.get_token_count()}, std::move(edits));
}

}  // namespace quorate::sql
