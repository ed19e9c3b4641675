// Parses operators with PostgreSQL's precedence.
#include "dialect/syntax/parser.h"

namespace quorate::sql {
namespace {

bool is_pattern_keyword(const Token& token) {
  return token.is_any({"LIKE", "ILIKE", "GLOB", "REGEXP", "MATCH"});
}

bool is_predicate(const Expression& expression) {
  using enum ExpressionKind;
  const ExpressionKind kind = expression.kind;
  return kind == kLogical || kind == kComparison || kind == kNullTest || kind == kPattern ||
         kind == kInQuery || kind == kInArray;
}

bool is_comparison_symbol(const Token& token) {
  return token.is_any({"=", "==", "<>", "!=", "<", "<=", ">", ">="});
}

// SQLite agrees with PostgreSQL only on the precedence among the arithmetic operators, among AND, OR and NOT,
// and on that of predicates relative to both groups.
void mark_ambiguous_operands(Expression& parent, const TokenCursor& cursor) {
  const auto is_arithmetic = [&](const Expression& expression) {
    return cursor.get_token(expression.token_index).is_any({"+", "-", "*", "/", "%"});
  };
  const Token& symbol = cursor.get_token(parent.token_index);
  if (parent.kind == ExpressionKind::kLogical && !symbol.is("IS")) return;
  for (Expression& operand : parent.operands) {
    operand.needs_parentheses =
        is_predicate(operand) || (operand.kind == ExpressionKind::kOperator && !is_predicate(parent) &&
                                  !(is_arithmetic(parent) && is_arithmetic(operand)));
  }
}

}  // namespace

// Of the infix or postfix operator at the cursor.
Parser::Precedence Parser::get_precedence() const {
  const Token& token = cursor_.peek_token();
  if (token.kind == TokenKind::kOperator) {
    if (token.is_any({",", ")", "(", "]", ";", ".", ":", "=>", ":="})) return kNone;
    if (is_comparison_symbol(token)) return kComparison;
    if (token.is_any({"+", "-"})) return kAdditive;
    if (token.is_any({"*", "/", "%"})) return kMultiplicative;
    if (token.is("^")) return kExponent;
    if (token.is("[")) return kSubscript;
    return token.is("::") ? kCast : kOtherOperator;
  }
  if (token.is("OR")) return kOr;
  if (token.is("AND")) return kAnd;
  if (token.is_any({"IS", "ISNULL", "NOTNULL"})) return kIs;
  if (token.is_any({"NOT", "IN", "BETWEEN", "SIMILAR"}) || is_pattern_keyword(token)) return kMembership;
  if (token.is("COLLATE")) return kCollate;
  const Token& next = cursor_.peek_token(1);
  if (token.is("AT") && next.is_any({"TIME", "LOCAL"})) return kAtTimeZone;
  if (token.is("OVERLAPS") && next.is_any({"(", "ROW"})) return kMembership;
  return token.is("OPERATOR") && next.is("(") ? kOtherOperator : kNone;
}

Expression Parser::parse_binary(int min_precedence) {
  Expression expression = parse_prefix();
  for (Precedence precedence = get_precedence(); precedence >= min_precedence;
       precedence = get_precedence()) {
    expression = parse_infix(std::move(expression), precedence);
  }
  return expression;
}

Expression Parser::parse_prefix() {
  Expression expression{.range = {cursor_.get_index()}, .token_index = cursor_.get_index()};
  const Token& token = cursor_.peek_token();
  if (token.is("-") && cursor_.peek_token(1).kind == TokenKind::kNumber && !cursor_.peek_token(2).is("::")) {
    cursor_.set_index(++expression.token_index + 1);
  } else if (cursor_.accept_any({"-", "+", "~", "@", "|/", "||/", "NOT"})) {
    const NestingGuard guard(*this);
    expression.kind = token.is("NOT") ? ExpressionKind::kLogical : ExpressionKind::kOperator;
    expression.operands.push_back(parse_binary(token.is("NOT")            ? kNot
                                               : token.is_any({"-", "+"}) ? kUnary
                                                                          : kAdditive));
    mark_ambiguous_operands(expression, cursor_);
  } else {
    const uint32_t outer_depth = std::exchange(max_depth_, 0);
    parse_primary(expression);
    expression.depth = std::exchange(max_depth_, outer_depth) + 1;
  }
  finish_expression(expression);
  return expression;
}

Expression Parser::parse_infix(Expression left, Precedence precedence) {
  Expression expression{
      .kind = ExpressionKind::kComparison, .range = left.range, .token_index = cursor_.get_index()};
  expression.operands.reserve(2);
  expression.operands.push_back(std::move(left));
  switch (precedence) {
    case kIs:
      parse_is_test(expression);
      break;
    case kComparison:
      parse_comparison(expression);
      break;
    case kMembership:
      parse_membership_test(expression);
      break;
    case kCollate:
      expression.kind = ExpressionKind::kCollation;
      parse_collation();
      break;
    case kCast:
      cursor_.read_token();
      lower_interval_cast(expression, parse_cast_type(expression));
      break;
    case kSubscript:
      parse_subscript(expression);
      break;
    case kAtTimeZone:
      parse_time_zone_conversion(expression);
      break;
    default:
      parse_operator(expression, precedence);
  }
  mark_ambiguous_operands(expression, cursor_);
  finish_expression(expression);
  return expression;
}

void Parser::parse_operator(Expression& expression, Precedence precedence) {
  const bool is_qualified = cursor_.accept_sequence({"OPERATOR", "(", "pg_catalog", "."});
  rewriter_.erase_range(cursor_.get_range_from(expression.token_index));
  expression.token_index = cursor_.get_index();
  const Token& symbol = cursor_.read_token();
  if (is_qualified) {
    cursor_.expect_token(")");
    rewriter_.replace_token(cursor_.get_index() - 1, "");
  }
  if (is_at_quantifier()) return parse_quantified_test(expression, symbol.text);
  expression.kind = precedence <= kAnd             ? ExpressionKind::kLogical
                    : is_comparison_symbol(symbol) ? ExpressionKind::kComparison
                    : symbol.is_any({"~", "!~", "~*", "!~*", "~~", "!~~", "~~*", "!~~*"})
                        ? ExpressionKind::kPattern
                        : ExpressionKind::kOperator;
  expression.operands.push_back(parse_binary(precedence + 1));
}

void Parser::parse_is_test(Expression& expression) {
  const bool is_abbreviated = !cursor_.read_token().is("IS");
  const bool is_negated = !is_abbreviated && cursor_.accept_token("NOT");
  if (is_abbreviated || cursor_.accept_token("NULL")) {
    expression.kind = ExpressionKind::kNullTest;
  } else if (cursor_.peek_token().is_any({"TRUE", "FALSE", "UNKNOWN"})) {
    expression.kind = ExpressionKind::kLogical;
    if (cursor_.read_token().is("UNKNOWN")) rewriter_.replace_token(cursor_.get_index() - 1, "NULL");
  } else if (cursor_.accept_token("JSON")) {
    parse_json_test(expression, is_negated);
  } else if (cursor_.peek_token().is("NORMALIZED")) {
    cursor_.throw_unsupported(expression.token_index, "IS NORMALIZED");
  } else {
    cursor_.accept_sequence({"DISTINCT", "FROM"});
    expression.operands.push_back(parse_binary(kIs + 1));
  }
}

void Parser::parse_comparison(Expression& expression) {
  const Token& symbol = cursor_.read_token();
  if (!is_at_quantifier()) {
    expression.operands.push_back(parse_binary(kComparison + 1));
    if (get_precedence() == kComparison) cursor_.throw_syntax_error();
    return;
  }
  const bool is_all = cursor_.peek_token().is("ALL");
  if (!(is_all ? symbol.is_any({"<>", "!="}) : symbol.is("=")))
    return parse_quantified_test(expression, symbol.text);
  cursor_.read_token();
  rewriter_.replace_range(cursor_.get_range_from(expression.token_index), is_all ? "NOT IN" : "IN");
  if (is_at_subquery()) return parse_in_list(expression);
  const NestingGuard guard(*this);
  expression.kind = ExpressionKind::kInArray;
  expression.operands.push_back(parse_parenthesized_expression());
}

bool Parser::is_at_quantifier() const {
  return cursor_.peek_token().is_any({"ANY", "SOME", "ALL"}) && cursor_.peek_token(1).is("(");
}

void Parser::parse_membership_test(Expression& expression) {
  const auto parse_operand = [&] { expression.operands.push_back(parse_binary(kMembership + 1)); };
  if (cursor_.accept_sequence({"NOT", "NULL"})) {
    expression.kind = ExpressionKind::kNullTest;
    return;
  }
  if (cursor_.peek_token().is("OVERLAPS")) return parse_overlap_test(expression);
  const bool is_negated = cursor_.accept_token("NOT");
  if (cursor_.accept_token("IN")) return parse_in_list(expression);
  if (cursor_.accept_sequence({"SIMILAR", "TO"})) return parse_similarity_test(expression, is_negated);
  if (cursor_.accept_sequence({"BETWEEN", "SYMMETRIC"}))
    return parse_symmetric_range_test(expression, is_negated);
  if (cursor_.accept_token("BETWEEN")) {
    const NestingGuard guard(*this);
    expression.operands.push_back(parse_binary(kIs));
    cursor_.expect_token("AND");
    return parse_operand();
  }
  if (!is_pattern_keyword(cursor_.peek_token())) cursor_.throw_syntax_error();
  expression.kind = ExpressionKind::kPattern;
  expression.token_index = cursor_.get_index();
  const Token& keyword = cursor_.read_token();
  if (is_at_quantifier() && keyword.is_any({"LIKE", "ILIKE"}))
    return parse_quantified_test(expression,
                                 std::string(is_negated ? "!~~" : "~~") + (keyword.is("ILIKE") ? "*" : ""));
  parse_operand();
  if (cursor_.accept_token("ESCAPE")) parse_operand();
}

void Parser::parse_in_list(Expression& expression) {
  if (is_at_subquery()) {
    expression.kind = ExpressionKind::kInQuery;
    expression.query = parse_subquery();
  } else if (cursor_.peek_token().is("(")) {
    std::ranges::move(parse_argument_list(), std::back_inserter(expression.operands));
  } else {
    expression.kind = ExpressionKind::kInQuery;
    expression.query = std::make_unique<Query>();
    TableReference& table = expression.query->blocks.emplace_back().tables.emplace_back(parse_table_name());
    if (!cursor_.peek_token().is("(")) return record_row_type(table);
    table.arguments = parse_argument_list();
  }
}

}  // namespace quorate::sql
