#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>

#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/syntax/parser.h"

namespace quorate::sql {
namespace {

// The keywords that SQLite does not take for identifiers.
bool is_reserved_word(const Token& token) {
  static const absl::flat_hash_set<std::string> kWords = {
      "add",     "all",        "alter",       "and",     "as",       "autoincrement",
      "between", "case",       "check",       "collate", "commit",   "constraint",
      "create",  "default",    "deferrable",  "delete",  "distinct", "drop",
      "else",    "escape",     "except",      "exists",  "foreign",  "from",
      "group",   "having",     "in",          "index",   "insert",   "intersect",
      "into",    "is",         "isnull",      "join",    "limit",    "not",
      "nothing", "notnull",    "null",        "on",      "or",       "order",
      "primary", "references", "returning",   "select",  "set",      "table",
      "then",    "to",         "transaction", "union",   "unique",   "update",
      "using",   "values",     "when",        "where"};
  return kWords.contains(to_lower(token.text));
}

bool is_pattern_operator(const Token& token) {
  return token.is_any({"LIKE", "ILIKE", "GLOB", "REGEXP", "MATCH", "~", "!~", "~*", "!~*"});
}

bool is_literal(const Token& token) {
  return token.kind == TokenKind::kNumber || token.kind == TokenKind::kString ||
         token.kind == TokenKind::kBlob || token.is_any({"NULL", "TRUE", "FALSE"});
}

}  // namespace

void check_expression_depth(size_t depth) {
  if (depth > limits::kMaxExpressionDepth) {
    throw SqlException(sqlstate::kProgramLimitExceeded,
                       fmt::format("expression exceeds the depth limit of {}", limits::kMaxExpressionDepth));
  }
}

Parser::NestingGuard::NestingGuard(Parser& parser) : parser_(parser) {
  if (++parser.nesting_ > limits::kMaxSyntaxNesting) {
    parser.cursor_.throw_error(
        parser.cursor_.get_index(), sqlstate::kProgramLimitExceeded,
        fmt::format("statement exceeds the limit of {} nested levels", limits::kMaxSyntaxNesting));
  }
}

bool Parser::is_at_name() const {
  return cursor_.peek_token().is_identifier() && !is_reserved_word(cursor_.peek_token());
}

bool Parser::is_at_literal_type() const {
  return cursor_.peek_token().is_any(
      {"DATE", "TIME", "TIMESTAMP", "TIMESTAMPTZ", "INTERVAL", "UUID", "JSON", "JSONB"});
}

void Parser::finish_expression(Expression& expression) const {
  expression.range.end = cursor_.get_index();
  for (const auto* children : {&expression.operands, &expression.clauses}) {
    for (const Expression& child : *children) expression.depth = std::max(expression.depth, child.depth + 1);
  }
  check_expression_depth(expression.depth);
}

void Parser::parse_expressions(std::vector<Expression>& expressions) {
  do {
    expressions.push_back(parse_expression());
  } while (cursor_.accept_token(","));
}

std::vector<Expression> Parser::parse_argument_list() {
  std::vector<Expression> arguments;
  cursor_.expect_token("(");
  if (!cursor_.peek_token().is(")")) parse_expressions(arguments);
  cursor_.expect_token(")");
  return arguments;
}

// Of the infix or postfix operator at the cursor.
Parser::Precedence Parser::get_precedence() const {
  const Token& token = cursor_.peek_token();
  if (token.is_any({",", ")"})) return kNone;
  if (token.is("OR")) return kOr;
  if (token.is("AND")) return kAnd;
  if (token.is_any({"<", "<=", ">", ">="})) return kOrdering;
  if (token.is_any({"&", "|", "<<", ">>"})) return kBitwise;
  if (token.is_any({"+", "-"})) return kAdditive;
  if (token.is_any({"*", "/", "%"})) return kMultiplicative;
  if (token.is_any({"||", "->", "->>"})) return kConcatenation;
  if (token.is("COLLATE")) return kCollate;
  if (token.is("::")) return kCast;
  const bool is_predicate =
      token.is_any({"=", "==", "<>", "!=", "IS", "NOT", "IN", "BETWEEN", "ISNULL", "NOTNULL"}) ||
      is_pattern_operator(token) || (token.is("OPERATOR") && cursor_.peek_token(1).is("("));
  return is_predicate ? kEquality : kNone;
}

Expression Parser::parse_binary(int min_precedence) {
  const NestingGuard guard(*this);
  Expression expression = parse_prefix();
  for (Precedence precedence = get_precedence(); precedence >= min_precedence;
       precedence = get_precedence()) {
    expression = parse_infix(std::move(expression), precedence);
  }
  return expression;
}

Expression Parser::parse_infix(Expression left, Precedence precedence) {
  Expression expression{
      .kind = ExpressionKind::kComparison, .range = left.range, .token_index = cursor_.get_index()};
  expression.operands.reserve(2);
  expression.operands.push_back(std::move(left));
  if (precedence == kEquality) {
    parse_predicate(expression);
  } else if (cursor_.accept_token("::")) {
    parse_cast_type(expression);
  } else if (precedence == kCollate) {
    expression.kind = ExpressionKind::kParentheses;
    parse_collation();
  } else {
    const Token& symbol = cursor_.read_token();
    if (precedence <= kAnd) expression.kind = ExpressionKind::kLogical;
    if (precedence == kBitwise) expression.kind = ExpressionKind::kBitwise;
    if (precedence == kAdditive || precedence == kMultiplicative)
      expression.kind = ExpressionKind::kArithmetic;
    if (precedence == kConcatenation) {
      expression.kind = symbol.is("||") ? ExpressionKind::kConcatenation : ExpressionKind::kJsonAccess;
    }
    if (!parse_quantified_operand(expression)) expression.operands.push_back(parse_binary(precedence + 1));
  }
  finish_expression(expression);
  return expression;
}

void Parser::parse_predicate(Expression& expression) {
  const auto parse_operand = [&] { expression.operands.push_back(parse_binary(kEquality + 1)); };
  if (cursor_.accept_any({"ISNULL", "NOTNULL"}) || cursor_.accept_sequence({"NOT", "NULL"})) return;
  if (cursor_.accept_any({"=", "==", "<>", "!="})) {
    if (!parse_quantified_operand(expression)) parse_operand();
    return;
  }
  if (cursor_.accept_token("IS")) {
    cursor_.accept_token("NOT");
    cursor_.accept_sequence({"DISTINCT", "FROM"});
    return parse_operand();
  }
  cursor_.accept_token("NOT");
  if (cursor_.accept_token("IN")) return parse_in_list(expression);
  if (cursor_.accept_token("BETWEEN")) {
    expression.operands.push_back(parse_binary(kNot));
    cursor_.expect_token("AND");
    return parse_operand();
  }
  const bool is_qualified = cursor_.accept_sequence({"OPERATOR", "(", "pg_catalog", "."});
  if (!is_pattern_operator(cursor_.peek_token())) cursor_.throw_syntax_error();
  expression.kind = ExpressionKind::kPattern;
  expression.token_index = cursor_.get_index();
  cursor_.read_token();
  if (is_qualified) cursor_.expect_token(")");
  parse_operand();
  if (cursor_.accept_token("ESCAPE")) parse_operand();
}

void Parser::parse_in_list(Expression& expression) {
  if (!cursor_.peek_token().is("(")) {
    parse_table_name();
    if (cursor_.peek_token().is("(")) expression.clauses = parse_argument_list();
  } else if (is_at_query(1)) {
    expression.kind = ExpressionKind::kInQuery;
    expression.query = parse_subquery();
  } else {
    std::ranges::move(parse_argument_list(), std::back_inserter(expression.operands));
  }
}

// Parses what follows the operator in "= ANY (...)" and "<> ALL (...)".
bool Parser::parse_quantified_operand(Expression& expression) {
  if (!cursor_.peek_token().is_any({"ANY", "SOME", "ALL"}) || !cursor_.peek_token(1).is("(")) return false;
  const bool is_all = cursor_.read_token().is("ALL");
  const Token& symbol = cursor_.get_token(expression.token_index);
  if (!(is_all ? symbol.is_any({"<>", "!="}) : symbol.is("="))) {
    cursor_.throw_unsupported(expression.token_index, "a quantified comparison other than = ANY and <> ALL");
  }
  rewriter_.replace_range(cursor_.get_range_from(expression.token_index), is_all ? "NOT IN" : "IN");
  if (is_at_query(1)) {
    parse_in_list(expression);
  } else {
    expression.kind = ExpressionKind::kInArray;
    expression.operands.push_back(parse_parenthesized_expression());
  }
  return true;
}

void Parser::parse_collation() {
  const uint32_t begin = cursor_.get_index();
  cursor_.expect_token("COLLATE");
  cursor_.accept_sequence({"pg_catalog", "."});
  const std::string name = to_lower(cursor_.read_name());
  if (name == "default") rewriter_.erase_range(cursor_.get_range_from(begin));
  if (name == "c") rewriter_.replace_range(cursor_.get_range_from(begin), "COLLATE BINARY");
}

void Parser::parse_cast_type(Expression& expression) {
  expression.kind = cursor_.accept_token("INTERVAL") ? ExpressionKind::kInterval : ExpressionKind::kCast;
  if (expression.kind == ExpressionKind::kCast) expression.type.declared = cursor_.read_type();
}

Expression Parser::parse_prefix() {
  Expression expression{.range = {cursor_.get_index()}, .token_index = cursor_.get_index()};
  const Token& token = cursor_.peek_token();
  if (token.is("-") && cursor_.peek_token(1).kind == TokenKind::kNumber) {
    cursor_.set_index(++expression.token_index + 1);
  } else if (cursor_.accept_any({"-", "+", "~", "NOT"})) {
    expression.kind = token.is("-")   ? ExpressionKind::kNegation
                      : token.is("+") ? ExpressionKind::kParentheses
                      : token.is("~") ? ExpressionKind::kBitwise
                                      : ExpressionKind::kLogical;
    expression.operands.push_back(parse_binary(token.is("NOT") ? kNot : kUnary));
  } else {
    parse_primary(expression);
  }
  finish_expression(expression);
  return expression;
}

void Parser::parse_primary(Expression& expression) {
  const Token& token = cursor_.peek_token();
  if (is_literal(token)) {
    cursor_.read_token();
  } else if (token.kind == TokenKind::kParameter || token.kind == TokenKind::kNamedParameter) {
    expression.kind = ExpressionKind::kParameter;
    cursor_.read_token();
  } else if (token.is("(")) {
    parse_parenthesized(expression);
  } else if (!parse_keyword_expression(expression)) {
    parse_name(expression);
  }
}

bool Parser::parse_keyword_expression(Expression& expression) {
  const Token& next = cursor_.peek_token(1);
  if (cursor_.accept_token("CASE")) {
    parse_case(expression);
  } else if (cursor_.accept_token("DEFAULT")) {
    expression.kind = ExpressionKind::kDefault;
  } else if (cursor_.accept_token("EXISTS")) {
    expression.kind = ExpressionKind::kExists;
    expression.query = parse_subquery();
  } else if (cursor_.accept_sequence({"CAST", "("})) {
    expression.operands.push_back(parse_expression());
    cursor_.expect_token("AS");
    parse_cast_type(expression);
    cursor_.expect_token(")");
  } else if (cursor_.accept_sequence({"ARRAY", "["})) {
    expression.kind = ExpressionKind::kArray;
    if (!cursor_.peek_token().is("]")) parse_expressions(expression.operands);
    cursor_.expect_token("]");
  } else if (next.is("(") && cursor_.accept_token("RAISE")) {
    expression.kind = ExpressionKind::kRaise;
    cursor_.skip_parentheses();
  } else if (is_at_literal_type() && (next.kind == TokenKind::kString || cursor_.peek_token(3).is("ZONE"))) {
    parse_cast_type(expression);
    if (cursor_.peek_token().kind != TokenKind::kString) cursor_.throw_syntax_error();
    expression.operands.push_back(parse_prefix());
    // It would be taken for an alias.
    if (cursor_.peek_token().is_any({"YEAR", "MONTH", "DAY", "HOUR", "MINUTE", "SECOND"}))
      cursor_.throw_syntax_error();
  } else {
    return false;
  }
  return true;
}

void Parser::parse_parenthesized(Expression& expression) {
  if (is_at_query(1)) {
    expression.kind = ExpressionKind::kSubquery;
    expression.query = parse_subquery();
    return;
  }
  cursor_.expect_token("(");
  parse_expressions(expression.operands);
  cursor_.expect_token(")");
  expression.kind = expression.operands.size() == 1 ? ExpressionKind::kParentheses : ExpressionKind::kRow;
}

void Parser::parse_case(Expression& expression) {
  expression.kind =
      cursor_.peek_token().is("WHEN") ? ExpressionKind::kSearchedCase : ExpressionKind::kSimpleCase;
  if (expression.kind == ExpressionKind::kSimpleCase) expression.clauses.push_back(parse_expression());
  do {
    cursor_.expect_token("WHEN");
    expression.clauses.push_back(parse_expression());
    cursor_.expect_token("THEN");
    expression.operands.push_back(parse_expression());
  } while (cursor_.peek_token().is("WHEN"));
  if (cursor_.accept_token("ELSE")) expression.operands.push_back(parse_expression());
  cursor_.expect_token("END");
}

void Parser::parse_name(Expression& expression) {
  const uint32_t begin = cursor_.get_index();
  if ((cursor_.peek_token(3).is("(") && cursor_.accept_sequence({"pg_catalog", "."})) ||
      (cursor_.peek_token(3).is(".") && cursor_.accept_sequence({"public", "."}))) {
    rewriter_.erase_range(cursor_.get_range_from(begin));
  }
  if (!is_at_name()) cursor_.throw_syntax_error();
  const Token& name = cursor_.read_token();
  while (cursor_.accept_token(".")) cursor_.read_name();
  expression.token_index = cursor_.get_index() - 1;
  const bool is_niladic = name.is_any({"CURRENT_TIMESTAMP", "CURRENT_DATE", "CURRENT_TIME", "LOCALTIMESTAMP",
                                       "CURRENT_USER", "SESSION_USER", "CURRENT_SCHEMA"});
  const bool has_arguments = cursor_.peek_token().is("(");
  expression.kind = is_niladic || has_arguments ? ExpressionKind::kFunction : ExpressionKind::kColumn;
  if (has_arguments) parse_call(expression);
}

void Parser::parse_call(Expression& expression) {
  cursor_.expect_token("(");
  if (cursor_.get_token(expression.token_index).is("EXTRACT") && cursor_.peek_token(1).is("FROM")) {
    const uint32_t begin = cursor_.get_index();
    const std::string field = cursor_.read_name();
    cursor_.read_token();
    rewriter_.replace_range(cursor_.get_range_from(begin), quote_literal(field) + ",");
  }
  cursor_.accept_any({"DISTINCT", "ALL"});
  if (!cursor_.accept_token("*") && !cursor_.peek_token().is(")")) parse_expressions(expression.operands);
  cursor_.expect_token(")");
  if (cursor_.accept_sequence({"FILTER", "(", "WHERE"})) {
    expression.clauses.push_back(parse_expression());
    cursor_.expect_token(")");
  }
  if (cursor_.peek_token().is("OVER") && cursor_.peek_token(1).is("(")) {
    cursor_.read_token();
    parse_window(expression.clauses);
    expression.has_window = true;
  } else if (cursor_.peek_token(1).is_identifier() && !is_reserved_word(cursor_.peek_token(1)) &&
             cursor_.accept_token("OVER")) {
    cursor_.read_name();
    expression.has_window = true;
  }
}

void Parser::parse_window(std::vector<Expression>& terms) {
  cursor_.expect_token("(");
  if (is_at_name() && !cursor_.peek_token().is_any({"PARTITION", "ROWS", "RANGE", "GROUPS"}))
    cursor_.read_token();
  if (cursor_.accept_sequence({"PARTITION", "BY"})) parse_expressions(terms);
  if (cursor_.accept_sequence({"ORDER", "BY"})) parse_ordering_terms(terms);
  while (!cursor_.accept_token(")")) {
    if (!cursor_.accept_any({"ROWS", "RANGE", "GROUPS", "BETWEEN", "AND", "UNBOUNDED", "PRECEDING",
                             "FOLLOWING", "CURRENT", "ROW", "EXCLUDE", "NO", "OTHERS", "GROUP", "TIES"})) {
      terms.push_back(parse_binary(kNot));
    }
  }
}

}  // namespace quorate::sql
