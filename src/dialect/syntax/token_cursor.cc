#include "dialect/syntax/token_cursor.h"

#include <fmt/format.h>

#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"

namespace quorate::sql {

TokenCursor::TokenCursor(std::string_view text, size_t max_token_count) : text_(text) {
  tokens_.reserve(48);
  Tokenizer tokenizer(text);
  do {
    if (tokens_.size() > max_token_count) {
      throw SqlException(
          Error{.sqlstate = sqlstate::kProgramLimitExceeded,
                .message = fmt::format("statement exceeds the limit of {} tokens", max_token_count),
                .hint = "Use COPY, or split the statement."});
    }
    tokens_.push_back(tokenizer.read_token());
    if (tokens_.back().is_identifier()) check_identifier_size(get_token_count());
  } while (tokens_.back().kind != TokenKind::kEnd);
}

void TokenCursor::check_identifier_size(uint32_t token_index) const {
  if (get_token(token_index).text.size() > limits::kMaxIdentifierBytes) {
    throw_error(token_index, sqlstate::kProgramLimitExceeded,
                fmt::format("identifier exceeds the limit of {} bytes", limits::kMaxIdentifierBytes));
  }
}

std::string_view TokenCursor::get_text(TokenRange range) const {
  if (range.is_empty()) return {};
  return {get_token(range.begin).text.begin(), get_token(range.end - 1).text.end()};
}

void TokenCursor::truncate_tokens(uint32_t index) {
  tokens_[index] = {TokenKind::kEnd, tokens_[index].text.substr(0, 0)};
  tokens_.resize(index + 1);
}

const Token& TokenCursor::read_token() {
  if (is_at_end()) throw_syntax_error();
  return tokens_[index_++];
}

bool TokenCursor::accept_token(std::string_view symbol) {
  if (!peek_token().is(symbol)) return false;
  ++index_;
  return true;
}

bool TokenCursor::accept_any(std::initializer_list<std::string_view> symbols) {
  if (!peek_token().is_any(symbols)) return false;
  ++index_;
  return true;
}

bool TokenCursor::accept_sequence(std::initializer_list<std::string_view> symbols) {
  uint32_t distance = 0;
  for (const std::string_view symbol : symbols) {
    if (!peek_token(distance++).is(symbol)) return false;
  }
  index_ += distance;
  return true;
}

void TokenCursor::expect_token(std::string_view symbol) {
  if (!accept_token(symbol)) throw_syntax_error();
}

void TokenCursor::expect_end() const {
  if (!is_at_end()) throw_syntax_error();
}

void TokenCursor::skip_parentheses() {
  expect_token("(");
  for (size_t depth = 1; depth > 0;) {
    const Token& token = read_token();
    if (token.is("(")) ++depth;
    if (token.is(")")) --depth;
  }
}

std::string TokenCursor::read_name() {
  if (!peek_token().is_identifier() && peek_token().kind != TokenKind::kString) throw_syntax_error();
  check_identifier_size(index_);
  return keeps_name_case_ ? unquote_token(read_token()) : fold_identifier(read_token());
}

std::string TokenCursor::read_folded_name() {
  if (!peek_token().is_identifier()) throw_syntax_error();
  const Token& token = read_token();
  if (token.text.size() == 2 && token.kind == TokenKind::kQuotedIdentifier) {
    throw_error(index_ - 1, sqlstate::kSyntaxError, "zero-length delimited identifier");
  }
  return fold_identifier(token);
}

std::string TokenCursor::read_string() {
  if (peek_token().kind != TokenKind::kString) throw_syntax_error();
  return unquote_token(read_token());
}

std::vector<std::string> TokenCursor::read_name_list() {
  std::vector<std::string> names;
  expect_token("(");
  do {
    names.push_back(read_name());
  } while (accept_token(","));
  expect_token(")");
  return names;
}

DeclaredType TokenCursor::get_written_type(TokenRange range) const {
  std::string schema;
  if (get_token(range.begin + 1).is(".")) {
    schema = fold_identifier(get_token(range.begin));
    range.begin += 2;
  }
  const std::string_view text = get_text(range);
  if (schema.empty() || schema == "pg_catalog") {
    if (const DeclaredType type = parse_written_type(text, type_names_);
        type.type != Type::kUnknown && !is_enum_type(type.type) && !is_enum_array_type(type.type))
      return type;
  }
  const std::string name = fold_identifier(get_token(range.begin));
  const bool is_array = range.end > range.begin + 1 && get_token(range.begin + 1).is_any({"[", "ARRAY"});
  const DeclaredType type =
      type_lookup_ ? type_lookup_(schema.empty() || schema == "public" ? name : schema + "." + name, is_array)
                   : DeclaredType();
  if (type.type == Type::kUnknown) throw_error(range.begin, make_unknown_type_error(text));
  if (range.end > range.begin + 1 && !is_array)
    throw_error(range.begin + 1, sqlstate::kSyntaxError, "an enum or a domain takes no type modifier");
  return type;
}

DeclaredType TokenCursor::read_type() {
  const uint32_t begin = index_;
  if (accept_token("ANY")) return {};
  if (peek_token(1).is(".")) index_ += 2;
  accept_token("NATIONAL");
  read_folded_name();
  accept_any({"PRECISION", "VARYING"});
  skip_type_suffixes();
  return get_written_type(get_range_from(begin));
}

void TokenCursor::skip_type_suffixes() {
  if (peek_token().is("(")) skip_parentheses();
  if (!accept_sequence({"WITH", "TIME", "ZONE"})) accept_sequence({"WITHOUT", "TIME", "ZONE"});
  // PostgreSQL ignores the declared size and number of dimensions.
  while (accept_sequence({"[", "]"}) ||
         (peek_token(1).kind == TokenKind::kNumber && accept_sequence({"[", peek_token(1).text, "]"}))) {
  }
}

void TokenCursor::throw_syntax_error() const {
  throw_error(index_, sqlstate::kSyntaxError,
              is_at_end() ? "syntax error at end of input"
                          : "syntax error at or near " + quote_for_message(peek_token().text));
}

void TokenCursor::throw_error(uint32_t token_index, const char* sqlstate, std::string message,
                              std::string hint) const {
  throw_error(token_index,
              Error{.sqlstate = sqlstate, .message = std::move(message), .hint = std::move(hint)});
}

void TokenCursor::throw_unsupported(uint32_t token_index, std::string_view feature, std::string hint) const {
  throw_error(token_index, sqlstate::kFeatureNotSupported, fmt::format("{} is not supported", feature),
              std::move(hint));
}

void TokenCursor::throw_error(uint32_t token_index, Error error) const {
  error.position = get_character_position(text_, get_offset(get_token(token_index)));
  throw SqlException(std::move(error));
}

uint32_t get_parameter_number(const TokenCursor& cursor, uint32_t token_index) {
  const std::string_view text = cursor.get_token(token_index).text;
  uint32_t number = 0;
  if (!parse_number(text.substr(1), number) || number == 0 || number > limits::kMaxParameterCount) {
    cursor.throw_error(token_index, sqlstate::kUndefinedParameter,
                       fmt::format("there is no parameter {}: numbers run from 1 to {}",
                                   quote_for_message(text), limits::kMaxParameterCount));
  }
  return number;
}

}  // namespace quorate::sql
