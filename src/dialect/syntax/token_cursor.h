#pragma once

#include <functional>
#include <vector>

#include "base/limits.h"
#include "dialect/syntax/tokenizer.h"
#include "dialect/types/types.h"

namespace quorate::sql {

// The tokens from index `begin` up to, and not including, `end`.
struct TokenRange {
  uint32_t begin = 0;
  uint32_t end = 0;

  bool is_empty() const { return begin == end; }
};

// The tokens of one statement and a parser's position in them. Errors are SqlException.
class TokenCursor {
 public:
  // `text` must outlive the cursor.
  explicit TokenCursor(std::string_view text, size_t max_token_count = limits::kMaxStatementTokens);

  std::string_view get_text() const { return text_; }
  std::string_view get_text(TokenRange range) const;
  size_t get_offset(const Token& token) const { return token.text.data() - text_.data(); }
  uint32_t get_token_count() const { return static_cast<uint32_t>(tokens_.size() - 1); }
  // Returns a kEnd token for any index past the last token.
  const Token& get_token(uint32_t index) const { return tokens_[std::min(index, get_token_count())]; }
  // Discards the tokens from `index` on.
  void truncate_tokens(uint32_t index);

  TypeNames get_type_names() const { return type_names_; }
  void set_type_names(TypeNames type_names) { type_names_ = type_names; }
  // `lookup` takes a stored name, and whether its array type is meant. It returns an enum or the base type of
  // a domain, or else kUnknown.
  using TypeLookup = std::function<DeclaredType(const std::string&, bool)>;
  void set_type_lookup(TypeLookup lookup) { type_lookup_ = std::move(lookup); }
  // The type that `range` names: a built-in one, or else a user's. Throws for any other.
  DeclaredType get_written_type(TokenRange range) const;
  // Makes read_name return each name as it is written.
  void keep_name_case() { keeps_name_case_ = true; }

  uint32_t get_index() const { return index_; }
  void set_index(uint32_t index) { index_ = index; }
  TokenRange get_range_from(uint32_t begin) const { return {begin, index_}; }
  bool is_at_end() const { return index_ >= get_token_count(); }
  const Token& peek_token(uint32_t distance = 0) const { return get_token(index_ + distance); }

  // Consumes a token; the end of the statement is a syntax error.
  const Token& read_token();
  // Each consumes its keywords or operators if they are next, and otherwise nothing.
  bool accept_token(std::string_view symbol);
  bool accept_any(std::initializer_list<std::string_view> symbols);
  bool accept_sequence(std::initializer_list<std::string_view> symbols);
  void expect_token(std::string_view symbol);
  void expect_end() const;
  // Consumes a parenthesis and all up to its match.
  void skip_parentheses();

  // An identifier, in lower case unless it is quoted. SQLite takes a string for one too.
  std::string read_name();
  // Like read_name, but refuses a string and an empty name.
  std::string read_folded_name();
  std::string read_string();
  // A parenthesized list of names.
  std::vector<std::string> read_name_list();
  // The type of a cast or a procedure parameter. Refuses an unknown name.
  DeclaredType read_type();
  // The modifiers and suffixes that follow the first words of a type name.
  void skip_type_suffixes();

  [[noreturn]] void throw_syntax_error() const;
  [[noreturn]] void throw_error(uint32_t token_index, const char* sqlstate, std::string message,
                                std::string hint = {}) const;
  [[noreturn]] void throw_unsupported(uint32_t token_index, std::string_view feature,
                                      std::string hint = {}) const;
  // Throws `error` with the position of a token.
  [[noreturn]] void throw_error(uint32_t token_index, Error error) const;

 private:
  void check_identifier_size(uint32_t token_index) const;

  std::string_view text_;
  std::vector<Token> tokens_;  // Ends in kEnd.
  uint32_t index_ = 0;
  TypeNames type_names_ = TypeNames::kPostgres;
  bool keeps_name_case_ = false;
  TypeLookup type_lookup_;
};

// n of the kParameter token $n at `token_index`.
uint32_t get_parameter_number(const TokenCursor& cursor, uint32_t token_index);

}  // namespace quorate::sql
