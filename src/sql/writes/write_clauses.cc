#include "sql/writes/write_clauses.h"

#include <fmt/format.h>

#include "dialect/syntax/tokenizer.h"

namespace quorate::sql {
namespace {

// Reads a statement clause by clause, without keeping its tokens.
class ClauseReader {
 public:
  explicit ClauseReader(std::string_view text)
      : tokenizer_(text, ParameterSyntax::kSqlite),
        token_(tokenizer_.read_token()),
        next_(tokenizer_.read_token()) {}

  const Token& peek_token() const { return token_; }

  bool accept_token(std::string_view keyword) {
    if (!token_.is(keyword)) return false;
    advance_token();
    return true;
  }

  // Reads at least one token, and stops before any of `keywords` that is outside parentheses.
  std::string read_until(std::initializer_list<std::string_view> keywords) {
    const char* begin = token_.text.begin();
    size_t depth = 0;
    do {
      if (token_.is("(")) ++depth;
      if (token_.is(")")) --depth;
      advance_token();
    } while (token_.kind != TokenKind::kEnd && (depth > 0 || !token_.is_any(keywords) || !starts_clause()));
    return {begin, previous_.text.end()};
  }

 private:
  void advance_token() { previous_ = std::exchange(token_, std::exchange(next_, tokenizer_.read_token())); }

  bool starts_clause() const {
    if (token_.is("ON"))
      return next_.is("CONFLICT") && Tokenizer(tokenizer_).read_token().is_any({"(", "DO"});
    if (token_.is("REPLACE")) return next_.is("INTO");
    return !previous_.is_any({"DISTINCT", "INTO", "AS", "."});
  }

  Tokenizer tokenizer_;
  Token previous_;
  Token token_;
  Token next_;
};

void read_insert(ClauseReader& reader, WriteClauses& clauses) {
  clauses.head = reader.read_until({"VALUES", "SELECT", "WITH", "DEFAULT"});
  if (reader.peek_token().is_any({"VALUES", "DEFAULT"})) {
    clauses.source = reader.read_until({",", "UNION", "ON", "RETURNING"});
    clauses.has_one_source_row = !reader.peek_token().is_any({",", "UNION"});
  }
  if (!clauses.has_one_source_row) clauses.source += " " + reader.read_until({"ON", "RETURNING"});
  while (reader.peek_token().is("ON")) {
    UpsertClause& upsert = clauses.upserts.emplace_back();
    upsert.text = reader.read_until({"UPDATE", "NOTHING"});
    upsert.has_update = reader.peek_token().is("UPDATE");
    upsert.text += " " + reader.read_until({"WHERE", "ON", "RETURNING"});
    if (reader.accept_token("WHERE")) upsert.condition = reader.read_until({"ON", "RETURNING"});
  }
}

std::string format_clause(std::string_view keyword, std::string_view body) {
  return body.empty() ? "" : fmt::format("{} {} ", keyword, body);
}

}  // namespace

WriteClauses split_write(std::string_view text) {
  ClauseReader reader(text);
  WriteClauses clauses;
  if (reader.accept_token("WITH")) {
    reader.accept_token("RECURSIVE");  // SQLite does not need the keyword.
    clauses.common_tables = reader.read_until({"INSERT", "REPLACE", "UPDATE", "DELETE"});
  }
  if (reader.peek_token().is_any({"INSERT", "REPLACE"})) {
    read_insert(reader, clauses);
  } else {
    clauses.verb = reader.peek_token().is("UPDATE") ? WriteVerb::kUpdate : WriteVerb::kDelete;
    clauses.head = reader.read_until({"SET", "WHERE", "RETURNING", "ORDER", "LIMIT"});
  }
  const auto read_clause = [&](std::string_view keyword) {
    return reader.accept_token(keyword) ? reader.read_until({"FROM", "WHERE", "RETURNING", "ORDER", "LIMIT"})
                                        : "";
  };
  clauses.assignments = read_clause("SET");
  clauses.joined_tables = read_clause("FROM");
  clauses.condition = read_clause("WHERE");
  clauses.returning = read_clause("RETURNING");
  if (reader.peek_token().kind != TokenKind::kEnd) clauses.limit = reader.read_until({});
  return clauses;
}

std::string format_write(const WriteClauses& clauses) {
  std::string text =
      fmt::format("{}{} {} ", format_clause("WITH", clauses.common_tables), clauses.head, clauses.source);
  for (const UpsertClause& upsert : clauses.upserts)
    text += fmt::format("{} {}", upsert.text, format_clause("WHERE", upsert.condition));
  return text + format_clause("SET", clauses.assignments) + format_clause("FROM", clauses.joined_tables) +
         format_clause("WHERE", clauses.condition) + format_clause("RETURNING", clauses.returning) +
         clauses.limit;
}

std::string replace_parameters(std::string_view text,
                               const std::function<std::string(uint32_t)>& format_parameter) {
  std::string output;
  const char* copied_end = text.begin();
  uint32_t highest_number = 0;
  Tokenizer tokenizer(text, ParameterSyntax::kSqlite);
  for (Token token = tokenizer.read_token(); token.kind != TokenKind::kEnd; token = tokenizer.read_token()) {
    if (token.kind != TokenKind::kParameter) continue;
    uint32_t number = highest_number + 1;
    parse_number(token.text.substr(1), number);
    highest_number = std::max(highest_number, number);
    output.append(std::exchange(copied_end, token.text.end()), token.text.begin())
        .append(format_parameter(number));
  }
  return output.append(copied_end, text.end());
}

std::string format_deleted_rows_query(const WriteClauses& clauses) {
  return fmt::format("{}SELECT {}{} {}", format_clause("WITH", clauses.common_tables),
                     clauses.returning.empty() ? "1" : clauses.returning,
                     clauses.head.substr(std::string_view("DELETE").size()),
                     format_clause("WHERE", clauses.condition));
}

}  // namespace quorate::sql
