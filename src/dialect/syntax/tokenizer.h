// The lexical syntax: SQLite's, with PostgreSQL's parameters, casts, nested comments and string forms.
#pragma once

#include <algorithm>
#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>

#include "base/error.h"
#include "dialect/syntax/ascii.h"

namespace quorate::sql {

enum class TokenKind {
  kEnd,
  kWord,  // A keyword or an unquoted identifier.
  kQuotedIdentifier,
  kString,  // 'text', E'text' or $tag$text$tag$.
  kBlob,
  kNumber,
  kParameter,       // $1
  kNamedParameter,  // :name
  kOperator,        // Punctuation too.
};

struct Token {
  TokenKind kind = TokenKind::kEnd;
  std::string_view text;

  // Compares with a keyword or an operator. A quoted token keeps its quotes, so it never matches.
  bool is(std::string_view symbol) const {
    return text.size() == symbol.size() && equals_ignoring_case(text, symbol);
  }
  bool is_any(std::initializer_list<std::string_view> symbols) const {
    return std::ranges::any_of(symbols, [&](std::string_view symbol) { return is(symbol); });
  }
  bool is_identifier() const { return kind == TokenKind::kWord || kind == TokenKind::kQuotedIdentifier; }
};

// Only translated text has SQLite's parameters, ? and ?1.
enum class ParameterSyntax { kPostgres, kSqlite };

// Yields tokens that point into `text`, and skips white space and comments.
class Tokenizer {
 public:
  explicit Tokenizer(std::string_view text, ParameterSyntax parameter_syntax = ParameterSyntax::kPostgres)
      : text_(text), parameter_syntax_(parameter_syntax) {}

  // Returns kEnd at the end of the text. Throws SqlException for a malformed token.
  Token read_token();

 private:
  char peek_character(size_t distance = 0) const {
    return offset_ + distance < text_.size() ? text_[offset_ + distance] : '\0';
  }
  void skip_separators();
  void skip_block_comment();
  void skip_word();
  void skip_digits();
  void skip_quoted(char closing_quote, bool has_escapes);
  TokenKind scan_token();
  TokenKind scan_number();
  TokenKind scan_dollar_token();
  TokenKind scan_operator();
  bool follows_operand() const;
  bool is_at_array_bracket() const;
  [[noreturn]] void throw_syntax_error(std::string message) const;

  std::string_view text_;
  ParameterSyntax parameter_syntax_;
  size_t offset_ = 0;
  size_t token_offset_ = 0;
  Token previous_;
  size_t bracket_depth_ = 0;  // The number of open array brackets.
};

// The content of an identifier or string token, without quotes and escapes.
std::string unquote_token(const Token& token);

// The name that an identifier or a string stands for: in lower case, unless it is quoted.
std::string fold_identifier(const Token& token);

// The 1-based character position of a byte offset, for Error::position.
uint32_t get_character_position(std::string_view text, size_t offset);

}  // namespace quorate::sql
