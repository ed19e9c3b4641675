#include "dialect/syntax/tokenizer.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"

namespace quorate::sql {
namespace {

bool is_word_start(char character) {
  return absl::ascii_isalpha(character) || character == '_' || !absl::ascii_isascii(character);
}

bool is_tag_part(char character) {
  return is_word_start(character) || absl::ascii_isdigit(character);
}

}  // namespace

Token Tokenizer::read_token() {
  skip_separators();
  token_offset_ = offset_;
  const TokenKind kind = offset_ == text_.size() ? TokenKind::kEnd : scan_token();
  previous_ = {kind, text_.substr(token_offset_, offset_ - token_offset_)};
  return previous_;
}

void Tokenizer::skip_separators() {
  while (true) {
    if (absl::ascii_isspace(peek_character())) {
      ++offset_;
    } else if (peek_character() == '-' && peek_character(1) == '-') {
      offset_ = std::min(text_.find_first_of("\r\n", offset_), text_.size());
    } else if (peek_character() == '/' && peek_character(1) == '*') {
      skip_block_comment();
    } else {
      return;
    }
  }
}

void Tokenizer::skip_block_comment() {
  token_offset_ = offset_;
  size_t depth = 0;
  do {
    if (offset_ >= text_.size()) throw_syntax_error("unterminated /* comment");
    const std::string_view pair = text_.substr(offset_, 2);
    if (pair == "/*") ++depth;
    if (pair == "*/") --depth;
    offset_ += pair == "/*" || pair == "*/" ? 2 : 1;
  } while (depth > 0);
}

void Tokenizer::skip_word() {
  while (is_tag_part(peek_character()) || peek_character() == '$') ++offset_;
}

void Tokenizer::skip_digits() {
  while (absl::ascii_isdigit(peek_character()))
    offset_ += peek_character(1) == '_' && absl::ascii_isdigit(peek_character(2)) ? 2 : 1;
}

void Tokenizer::skip_quoted(char closing_quote, bool has_escapes) {
  for (++offset_; offset_ < text_.size(); ++offset_) {
    if (!has_escapes) offset_ = std::min(text_.find(closing_quote, offset_), text_.size() - 1);
    if (has_escapes && text_[offset_] == '\\') {
      ++offset_;
    } else if (text_[offset_] == closing_quote) {
      ++offset_;
      if (closing_quote == ']' || peek_character() != closing_quote) return;
    }
  }
  throw_syntax_error(closing_quote == '\'' ? "unterminated quoted string" : "unterminated quoted identifier");
}

TokenKind Tokenizer::scan_token() {
  const char first = peek_character();
  const char prefix = peek_character(1) == '\'' ? absl::ascii_tolower(first) : '\0';
  if (prefix == 'e' || prefix == 'x') {
    ++offset_;
    skip_quoted('\'', prefix == 'e');
    return prefix == 'e' ? TokenKind::kString : TokenKind::kBlob;
  }
  if (is_word_start(first)) {
    skip_word();
    return TokenKind::kWord;
  }
  if (absl::ascii_isdigit(first) || (first == '.' && absl::ascii_isdigit(peek_character(1)))) {
    return scan_number();
  }
  if (first == '\'') {
    skip_quoted(first, false);
    return TokenKind::kString;
  }
  if (first == '"' || first == '`' || (first == '[' && !is_at_array_bracket())) {
    skip_quoted(first == '[' ? ']' : first, false);
    return TokenKind::kQuotedIdentifier;
  }
  // In a[i:j], the colon separates the bounds of a slice.
  if (first == ':' && is_word_start(peek_character(1)) && !(bracket_depth_ > 0 && follows_operand())) {
    ++offset_;
    skip_word();
    return TokenKind::kNamedParameter;
  }
  if (first == '?' && parameter_syntax_ == ParameterSyntax::kSqlite) {
    ++offset_;
    skip_digits();
    return TokenKind::kParameter;
  }
  return first == '$' ? scan_dollar_token() : scan_operator();
}

// Whether the next character directly follows a token that can end an operand.
bool Tokenizer::follows_operand() const {
  const bool is_adjacent = previous_.text.data() + previous_.text.size() == text_.data() + offset_;
  return is_adjacent && (previous_.kind != TokenKind::kOperator || previous_.is_any({")", "]"}));
}

// Distinguishes ARRAY[1], int[] and a[1] from SQLite's [identifier].
bool Tokenizer::is_at_array_bracket() const {
  return previous_.is("ARRAY") || peek_character(1) == ']' || bracket_depth_ > 0 || follows_operand();
}

TokenKind Tokenizer::scan_number() {
  const char prefix = peek_character() == '0' ? absl::ascii_tolower(peek_character(1)) : '\0';
  if (contains_character("xob", prefix) &&
      absl::ascii_isxdigit(peek_character(peek_character(2) == '_' ? 3 : 2))) {
    offset_ += 2;
    while (absl::ascii_isxdigit(peek_character()) || peek_character() == '_') ++offset_;
  } else {
    skip_digits();
    if (peek_character() == '.') ++offset_;
    skip_digits();
    const size_t digit_distance = peek_character(1) == '+' || peek_character(1) == '-' ? 2 : 1;
    if (absl::ascii_tolower(peek_character()) == 'e' && absl::ascii_isdigit(peek_character(digit_distance))) {
      offset_ += digit_distance;
      skip_digits();
    }
  }
  if (is_word_start(peek_character())) throw_syntax_error("trailing junk after numeric literal");
  return TokenKind::kNumber;
}

TokenKind Tokenizer::scan_dollar_token() {
  ++offset_;
  if (absl::ascii_isdigit(peek_character())) {
    skip_digits();
    if (is_word_start(peek_character())) throw_syntax_error("trailing junk after parameter");
    return TokenKind::kParameter;
  }
  while (is_tag_part(peek_character())) ++offset_;
  if (peek_character() != '$')
    throw_syntax_error("syntax error at \"$\": parameters are written $1, $2, ...");
  ++offset_;
  const std::string_view delimiter = text_.substr(token_offset_, offset_ - token_offset_);
  const size_t closing_offset = text_.find(delimiter, offset_);
  if (closing_offset == std::string_view::npos) throw_syntax_error("unterminated dollar-quoted string");
  offset_ = closing_offset + delimiter.size();
  return TokenKind::kString;
}

TokenKind Tokenizer::scan_operator() {
  const char first = peek_character();
  if (first == '(' || first == ')' || first == ',') {
    ++offset_;
    return TokenKind::kOperator;
  }
  for (const std::string_view symbol :
       {"!~~*", "<<=", ">>=", "!~~", "~~*", "~~", "||/", "=>", ":=", "->>", "!~*", "#>>",
        "::",   "||",  "->",  "<=",  ">=",  "<>", "!=",  "==", "<<", ">>",  "!~",  "~*",
        "@>",   "<@",  "@@",  "@?",  "#>",  "#-", "?|",  "?&", "&&", "^@",  "|/"}) {
    if (symbol.front() == first && text_.substr(offset_).starts_with(symbol)) {
      offset_ += symbol.size();
      return TokenKind::kOperator;
    }
  }
  if (first == '[') ++bracket_depth_;
  if (first == ']' && bracket_depth_ > 0) --bracket_depth_;
  if (!contains_character(";.+-*/%=<>&|~[]^#@?", first) && (first != ':' || bracket_depth_ == 0)) {
    throw_syntax_error(fmt::format("syntax error at or near \"{}\"", first));
  }
  ++offset_;
  return TokenKind::kOperator;
}

void Tokenizer::throw_syntax_error(std::string message) const {
  throw SqlException(Error{.sqlstate = sqlstate::kSyntaxError,
                           .message = std::move(message),
                           .position = get_character_position(text_, token_offset_)});
}

std::string unquote_token(const Token& token) {
  std::string_view text = token.text;
  if (token.kind != TokenKind::kString && token.kind != TokenKind::kQuotedIdentifier)
    return std::string(text);
  if (text.front() == '$') {
    const size_t delimiter_size = text.find('$', 1) + 1;
    return std::string(text.substr(delimiter_size, text.size() - 2 * delimiter_size));
  }
  const bool has_escapes = absl::ascii_tolower(text.front()) == 'e';
  const char quote = text.back();
  text.remove_prefix(has_escapes ? 2 : 1);
  text.remove_suffix(1);
  if (!has_escapes && !contains_character(text, quote)) return std::string(text);
  std::string content;
  content.reserve(text.size());
  for (size_t offset = 0; offset < text.size();) {
    const char character = text[offset++];
    if (has_escapes && character == '\\') {
      if (!append_unicode_escape(content, text, offset)) content += read_backslash_escape(text, offset);
    } else {
      content += character;
      if (character == quote) ++offset;
    }
  }
  if (has_escapes) check_utf8(content);
  return content;
}

std::string fold_identifier(const Token& token) {
  return token.kind == TokenKind::kWord ? to_lower(token.text) : unquote_token(token);
}

uint32_t get_character_position(std::string_view text, size_t offset) {
  return static_cast<uint32_t>(count_characters(text.substr(0, offset)) + 1);
}

}  // namespace quorate::sql
