#include "sql/schema/typed_source.h"

#include <absl/functional/function_ref.h>

#include <map>
#include <set>

#include "dialect/resolve/view_summary.h"
#include "dialect/syntax/rewriter.h"
#include "sql/schema/legacy_source.h"

namespace quorate::sql {
namespace {

// Passes the index of each quorate_ function's name, the rest of that name, and its arguments.
using CallVisitor = absl::FunctionRef<void(uint32_t, std::string_view, std::span<const TokenRange>)>;

void visit_internal_calls(TokenCursor& cursor, CallVisitor visitor) {
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    cursor.set_index(index);
    std::string_view name = cursor.read_token().text;
    if (!consume_prefix(name, "quorate_") || !cursor.accept_token("(")) continue;
    std::vector<TokenRange> arguments;
    do {
      const uint32_t begin = cursor.get_index();
      while (!cursor.peek_token().is_any({",", ")"})) {
        if (cursor.peek_token().is("(")) {
          cursor.skip_parentheses();
        } else {
          cursor.read_token();
        }
      }
      arguments.push_back(cursor.get_range_from(begin));
    } while (cursor.accept_token(","));
    visitor(index, name, arguments);
  }
}

std::vector<std::string> list_compared_tokens(std::string_view text) {
  std::vector<std::string> tokens;
  for (TokenCursor cursor(text); !cursor.is_at_end();) {
    const Token& token = cursor.read_token();
    if (!token.is_any({"(", ")"})) tokens.emplace_back(token.text);
  }
  return tokens;
}

// Returns the keywords, operators, constants and function names. `names` are the other words, in lower case.
std::vector<std::string_view> list_operation_tokens(std::string_view text,
                                                    const std::set<std::string>& names) {
  std::vector<std::string_view> tokens;
  for (TokenCursor cursor(text); !cursor.is_at_end();) {
    if (cursor.accept_token("INTO")) cursor.read_token();
    const Token& token = cursor.read_token();
    const Token& next = cursor.peek_token();
    const bool is_name =
        token.kind == TokenKind::kQuotedIdentifier || next.is(".") ||
        (token.kind == TokenKind::kWord && !next.is("(") && names.contains(to_lower(token.text)));
    if (!is_name && !token.is_any({"(", ")", ",", ".", "AS"})) tokens.push_back(token.text);
  }
  return tokens;
}

std::vector<DeclaredType> list_column_types(std::string_view text) {
  std::vector<DeclaredType> types;
  if (const auto summary = parse_view_summary(text)) {
    for (const ResolvedColumn& column : summary->columns) types.push_back(column.type.declared);
  }
  return types;
}

}  // namespace

std::string restore_typed_source(std::string_view stored_text) {
  static const std::map<std::string_view, const char*> kOperators = {
      {"numeric_add", ") + ("},    {"numeric_subtract", ") - ("}, {"numeric_multiply", ") * ("},
      {"numeric_divide", ") / ("}, {"numeric_modulo", ") % ("},   {"integer_divide", ") / ("},
      {"integer_modulo", ") % ("}};
  TokenCursor cursor(stored_text);
  Rewriter rewriter(cursor);
  visit_internal_calls(
      cursor, [&](uint32_t index, std::string_view name, std::span<const TokenRange> arguments) {
        const uint32_t end = arguments.back().end;
        const bool is_narrowing =
            name == "cast" && cursor.get_text({arguments[0].end, end}) == ", 1700, 1700, -1, -1";
        if (const auto symbol = kOperators.find(name); symbol != kOperators.end() && arguments.size() > 1) {
          rewriter.replace_token(index, "(");
          rewriter.replace_token(arguments[0].end, symbol->second);
          rewriter.replace_range({arguments[1].end, end + 1}, "))");
        } else if (name == "numeric" || name == "numeric_key" || name == "assign" || is_narrowing) {
          rewriter.replace_token(index, "");
          rewriter.erase_range({arguments[0].end, end});
        } else if (consume_prefix(name, "numeric_")) {
          rewriter.replace_token(index, std::string(name));
        }
      });
  for (uint32_t index = 0; index < cursor.get_token_count(); ++index) {
    if (cursor.get_token(index).is("COLLATE") &&
        cursor.get_token(index + 1).is_any({"quorate_numeric", "BINARY"}))
      rewriter.erase_range({index, index + 2});
  }
  return restore_legacy_source(rewriter.render_range({0, cursor.get_token_count()}),
                               /*restores_scales=*/false);
}

bool is_same_translation(std::string_view stored_text, std::string_view new_text) {
  return list_compared_tokens(stored_text) == list_compared_tokens(new_text) &&
         std::ranges::equal(list_column_types(stored_text), list_column_types(new_text),
                            [](const DeclaredType& left, const DeclaredType& right) {
                              return left == right && left.resolves_as_int4 == right.resolves_as_int4;
                            });
}

bool has_same_operations(std::string_view stored_text, std::string_view new_text) {
  std::set<std::string> names;
  for (TokenCursor cursor(new_text); !cursor.is_at_end();) {
    const Token& token = cursor.read_token();
    if (token.kind == TokenKind::kQuotedIdentifier) names.insert(to_lower(unquote_token(token)));
  }
  return list_operation_tokens(stored_text, names) == list_operation_tokens(new_text, names);
}

std::string add_round_scales(std::string_view stored_text) {
  TokenCursor cursor(stored_text);
  std::set<size_t, std::greater<>> offsets;
  visit_internal_calls(cursor, [&](uint32_t, std::string_view name, std::span<const TokenRange> arguments) {
    if (name == "numeric_round" && arguments.size() == 1)
      offsets.insert(cursor.get_offset(cursor.get_token(arguments[0].end)));
  });
  std::string text(stored_text);
  for (const size_t offset : offsets) text.insert(offset, ", 0");
  return text;
}

}  // namespace quorate::sql
