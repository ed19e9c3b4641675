// Parses the operands of expressions.
#include <absl/container/flat_hash_set.h>
#include <fmt/ranges.h>

#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/functions/locale_collations.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/keyword_names.h"
#include "dialect/syntax/parser.h"

namespace quorate::sql {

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

namespace {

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

// Throws 0A000 if `keywords` are next.
void Parser::refuse_keywords(std::initializer_list<std::string_view> keywords, const char* hint) {
  const uint32_t begin = cursor_.get_index();
  if (cursor_.accept_sequence(keywords))
    cursor_.throw_unsupported(begin, fmt::to_string(fmt::join(keywords, " ")), hint);
}

void Parser::allow_keyword_names() {
  allows_keyword_names_ = true;
  for (uint32_t index = 0; index < cursor_.get_token_count(); ++index) {
    if (is_keyword_name(cursor_, index))
      rewriter_.replace_token(index, quote_identifier(to_lower(cursor_.get_token(index).text)));
  }
}

bool Parser::is_at_name(uint32_t distance) const {
  const Token& token = cursor_.peek_token(distance);
  // A source may be a bare expression.
  if (names_ != nullptr && cursor_.get_index() + distance == 0 && is_unreserved_keyword(token))
    return !cursor_.get_token(1).is("(");
  return (token.is_identifier() && !is_reserved_word(token)) ||
         (allows_keyword_names_ && is_keyword_name(cursor_, cursor_.get_index() + distance));
}

// As in DATE '2026-04-15'. SQLite would take the string for an alias.
bool Parser::is_at_typed_literal() const {
  const Token& token = cursor_.peek_token();
  if (token.kind != TokenKind::kWord) return false;
  uint32_t distance = cursor_.peek_token(1).is_any({"PRECISION", "VARYING"}) ? 2 : 1;
  if (distance == 2) return cursor_.peek_token(2).kind == TokenKind::kString;
  if (cursor_.peek_token(1).is("(") && cursor_.peek_token(2).kind == TokenKind::kNumber &&
      cursor_.peek_token(3).is(")"))
    distance = 4;
  if (cursor_.peek_token(distance).kind != TokenKind::kString)
    return token.is_any({"TIME", "TIMESTAMP"}) && cursor_.peek_token(distance).is_any({"WITH", "WITHOUT"}) &&
           cursor_.peek_token(distance + 1).is("TIME");
  return token.is("INTERVAL") ||
         parse_written_type(token.text, cursor_.get_type_names()).type != Type::kUnknown;
}

void Parser::finish_expression(Expression& expression) {
  expression.range.end = cursor_.get_index();
  for (const auto* children : {&expression.operands, &expression.clauses}) {
    for (const Expression& child : *children) expression.depth = std::max(expression.depth, child.depth + 1);
  }
  check_expression_depth(expression.depth);
  max_depth_ = std::max(max_depth_, expression.depth);
  if (names_ != nullptr) record_expression(expression);
}

void Parser::parse_expressions(std::vector<Expression>& expressions) {
  do {
    expressions.push_back(parse_expression());
  } while (cursor_.accept_token(","));
}

std::vector<Expression> Parser::parse_argument_list() {
  const NestingGuard guard(*this);
  std::vector<Expression> arguments;
  cursor_.expect_token("(");
  if (!cursor_.peek_token().is(")")) parse_expressions(arguments);
  cursor_.expect_token(")");
  return arguments;
}

void Parser::parse_collation() {
  const uint32_t begin = cursor_.get_index();
  cursor_.expect_token("COLLATE");
  if (cursor_.accept_sequence({"pg_catalog", "."})) rewriter_.erase_range(cursor_.get_range_from(begin + 1));
  const std::string name = to_lower(cursor_.read_name());
  if (name == "default") {
    rewriter_.erase_range(cursor_.get_range_from(begin));
  } else if (name == "c") {
    rewriter_.replace_range(cursor_.get_range_from(begin), "COLLATE BINARY");
  } else if (const LocaleCode code = find_locale_code(name)) {
    rewriter_.replace_range(cursor_.get_range_from(begin),
                            fmt::format("COLLATE {}{}", kLocaleMarkerPrefix, code));
  } else if (name != "binary" && name != "nocase" && name != "rtrim" && !name.starts_with("quorate_")) {
    // SQLite looks a collation up only where it compares values.
    cursor_.throw_error(cursor_.get_index() - 1, sqlstate::kUndefinedObject,
                        fmt::format("collation {} does not exist", quote_for_message(name)));
  }
}

std::string Parser::parse_cast_type(Expression& expression) {
  expression.kind = ExpressionKind::kCast;
  const bool names_sequence =
      cursor_.get_token(expression.range.begin - 2).is_any({"nextval", "setval", "currval"});
  if ((names_sequence && cursor_.accept_token("REGCLASS")) || cursor_.accept_token("JSONPATH")) {
    expression.type.declared = {Type::kText};
  } else if (cursor_.accept_token("INTERVAL")) {
    expression.type.declared = {cursor_.accept_sequence({"[", "]"}) ? Type::kIntervalArray : Type::kInterval};
    return parse_interval_modifiers();
  } else {
    record_object(cursor_.get_index(), NameRole::kType);
    expression.type.declared = cursor_.read_type();
  }
  return "";
}

void Parser::parse_typed_literal(Expression& expression) {
  std::string modifiers = parse_cast_type(expression);
  if (cursor_.peek_token().kind != TokenKind::kString) cursor_.throw_syntax_error();
  const bool has_length = cursor_.get_token(cursor_.get_index() - 1).is(")");
  expression.operands.push_back(parse_prefix());
  if (expression.get_type() == Type::kChar && !has_length) expression.type.declared.length = -1;
  if (expression.get_type() == Type::kInterval && modifiers.empty()) modifiers = parse_interval_modifiers();
  lower_interval_cast(expression, modifiers);
}

void Parser::parse_primary(Expression& expression) {
  const Token& token = cursor_.peek_token();
  if (const auto form = string_form_ends_.find(cursor_.get_index()); form != string_form_ends_.end()) {
    cursor_.set_index(form->second);
  } else if (is_literal(token)) {
    cursor_.read_token();
  } else if (token.kind == TokenKind::kParameter || token.kind == TokenKind::kNamedParameter) {
    expression.kind = ExpressionKind::kParameter;
    cursor_.read_token();
  } else if (token.is("(")) {
    parse_parenthesized(expression);
    if (const std::string_view record = cursor_.get_text(cursor_.get_range_from(expression.range.begin));
        cursor_.accept_token(".")) {
      if (cursor_.peek_token().is("*")) record_column_set_use();
      add_lowering(expression.range.begin,
                   fmt::format(R"("?field"({}, {}))", record,
                               cursor_.accept_token("*") ? "'*'" : quote_literal(cursor_.read_name())));
    }
  } else if (token.is("?")) {
    cursor_.throw_error(cursor_.get_index(), sqlstate::kSyntaxError,
                        "syntax error at \"?\": parameters are written $1, $2, ...");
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
  } else if (!is_at_name() && cursor_.accept_token("EXISTS")) {
    expression.kind = ExpressionKind::kExists;
    expression.query = parse_subquery();
  } else if (cursor_.accept_sequence({"CAST", "("})) {
    const NestingGuard guard(*this);
    expression.operands.push_back(parse_expression());
    cursor_.expect_token("AS");
    const std::string modifiers = parse_cast_type(expression);
    cursor_.expect_token(")");
    lower_interval_cast(expression, modifiers);
  } else if (cursor_.accept_sequence({"ARRAY", "["})) {
    const NestingGuard guard(*this);
    expression.kind = ExpressionKind::kArray;
    if (cursor_.peek_token().is("["))
      cursor_.throw_unsupported(cursor_.get_index(), "an array of several dimensions");
    if (!cursor_.peek_token().is("]")) parse_expressions(expression.operands);
    cursor_.expect_token("]");
  } else if (next.is("(") && cursor_.accept_token("RAISE")) {
    expression.kind = ExpressionKind::kRaise;
    const NestingGuard guard(*this);
    cursor_.expect_token("(");
    cursor_.read_token();  // The action.
    if (cursor_.accept_token(",")) expression.operands.push_back(parse_expression());
    cursor_.expect_token(")");
  } else if (is_at_quantifier()) {
    cursor_.throw_syntax_error();
  } else if (cursor_.peek_token().is("ARRAY") && next.is("(") &&
             (is_at_query(2) || skip_parenthesized_query(1) != 0)) {
    cursor_.read_token();
    expression.kind = ExpressionKind::kArray;
    expression.query = parse_subquery();
  } else if (next.is("(") && cursor_.accept_token("ROW")) {
    expression.kind = ExpressionKind::kRow;
    rewriter_.replace_token(expression.token_index, "");
    expression.operands = parse_argument_list();
    if (expression.operands.empty())
      cursor_.throw_unsupported(expression.token_index, "a row without fields");
  } else if (is_at_typed_literal()) {
    parse_typed_literal(expression);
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
  const NestingGuard guard(*this);
  cursor_.expect_token("(");
  parse_expressions(expression.operands);

  cursor_.expect_token(")");
  expression.kind = expression.operands.size() == 1 ? ExpressionKind::kParentheses : ExpressionKind::kRow;
}

void Parser::parse_case(Expression& expression) {
  const NestingGuard guard(*this);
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
  const std::string first_name = to_lower(unquote_token(cursor_.peek_token()));
  const bool is_system_schema = first_name == "pg_catalog" || first_name == "information_schema";
  if (cursor_.peek_token(1).is(".") &&
      ((is_system_schema && cursor_.peek_token(3).is("(")) || cursor_.peek_token(3).is("."))) {
    cursor_.set_index(begin + 2);
    rewriter_.erase_range(cursor_.get_range_from(begin));
  }
  if (!is_at_name()) cursor_.throw_syntax_error();

  const Token& name = cursor_.read_token();
  while (cursor_.accept_token(".") && !cursor_.accept_token("*")) cursor_.read_name();
  expression.token_index = cursor_.get_index() - 1;
  const bool is_niladic = name.is_any({"CURRENT_TIMESTAMP", "CURRENT_DATE", "CURRENT_TIME", "LOCALTIME",
                                       "LOCALTIMESTAMP", "CURRENT_USER", "SESSION_USER", "CURRENT_SCHEMA"});
  const bool has_arguments = cursor_.peek_token().is("(");
  expression.kind = is_niladic || has_arguments ? ExpressionKind::kFunction : ExpressionKind::kColumn;
  expression.arguments_end = cursor_.get_index();
  if (!has_arguments) return;
  record_object(begin, NameRole::kFunction);
  parse_call(expression);
}

void Parser::parse_call(Expression& expression) {
  const NestingGuard guard(*this);
  const Token& name = cursor_.get_token(expression.token_index);
  cursor_.expect_token("(");
  if (parse_keyword_arguments(expression)) return;
  if (name.is("EXTRACT") && cursor_.peek_token(1).is("FROM")) {
    const uint32_t index = cursor_.get_index();
    std::string field = cursor_.read_name();
    rewriter_.replace_token(index, quote_literal(field));
    expression.operands.push_back(
        {.range = {index, index + 1}, .token_index = index, .constant = std::move(field)});
    cursor_.read_token();
    rewriter_.replace_token(index + 1, ",");
  }
  expression.is_distinct = !cursor_.accept_token("ALL") && cursor_.accept_token("DISTINCT");

  if (!(name.is_any({"count", R"("count")"}) && cursor_.accept_token("*")) && !cursor_.peek_token().is(")")) {
    do {
      const bool is_variadic =
          !cursor_.peek_token(1).is_any({",", ")", "."}) && cursor_.accept_token("VARIADIC");
      expression.operands.push_back(parse_expression());
      if (!is_variadic) continue;
      cursor_.expect_token(")");
      return lower_variadic_call(expression);
    } while (cursor_.accept_token(","));
  }
  if (cursor_.peek_token().is_any({"=>", ":="}))
    cursor_.throw_unsupported(cursor_.get_index(), fmt::format("a named argument of {}", name.text));
  if (!expression.operands.empty() && cursor_.accept_sequence({"ORDER", "BY"}))
    expression.ordering_terms = parse_ordering();
  cursor_.expect_token(")");
  expression.arguments_end = cursor_.get_index();
  if (cursor_.accept_sequence({"WITHIN", "GROUP"})) parse_ordered_set(expression);
  if (cursor_.accept_sequence({"FILTER", "(", "WHERE"})) {
    expression.clauses.push_back(parse_expression());
    cursor_.expect_token(")");
  }
  const Token& next = cursor_.peek_token(1);
  if ((next.is("(") || is_at_name(1)) && cursor_.accept_token("OVER")) {
    expression.window =
        std::make_unique<Window>(next.is("(") ? parse_window() : Window{.base_name = cursor_.read_name()});
  }
}

Window Parser::parse_window() {
  // SQLite nests one subquery for each window.
  if (++window_count_ > limits::kMaxWindowCount) {
    throw SqlException(sqlstate::kProgramLimitExceeded,
                       fmt::format("statement exceeds the limit of {} windows", limits::kMaxWindowCount));
  }
  Window window;
  cursor_.expect_token("(");
  if (is_at_name() && !cursor_.peek_token().is_any({"PARTITION", "ROWS", "RANGE", "GROUPS"}))
    window.base_name = cursor_.read_name();
  if (cursor_.accept_sequence({"PARTITION", "BY"})) parse_expressions(window.partition_terms);
  if (cursor_.accept_sequence({"ORDER", "BY"})) window.ordering_terms = parse_ordering();
  window.has_range_frame = cursor_.peek_token().is("RANGE");
  if (cursor_.peek_token().is("GROUPS") && window.ordering_terms.empty() && window.base_name.empty() &&
      cursor_.get_type_names() == TypeNames::kPostgres)
    cursor_.throw_error(cursor_.get_index(), sqlstate::kWindowingError,
                        "GROUPS mode requires an ORDER BY clause");
  while (!cursor_.accept_token(")")) {
    if (!cursor_.accept_any({"ROWS", "RANGE", "GROUPS", "BETWEEN", "AND", "UNBOUNDED", "PRECEDING",
                             "FOLLOWING", "CURRENT", "ROW", "EXCLUDE", "NO", "OTHERS", "GROUP", "TIES"})) {
      window.frame_offsets.push_back(parse_binary(kNot));
    }
  }
  return window;
}

}  // namespace quorate::sql
