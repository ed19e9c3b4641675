// Parses the expressions that the SQL standard writes with keywords, and lowers each to a call.
#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/lower/lowerings.h"
#include "dialect/syntax/parser.h"
#include "dialect/syntax/statement.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

// Returns the parameters of a function that takes named arguments, each with any default, or the empty text.
std::string_view find_parameter_names(const Token& function) {
  constexpr std::pair<std::string_view, std::string_view> kFunctions[] = {
      {"make_interval", "years=0 months=0 weeks=0 days=0 hours=0 mins=0 secs=0"},
      {"make_date", "year month day"},
      {"make_time", "hour min sec"},
      {"make_timestamp", "year month mday hour min sec"},
      {"jsonb_set", "jsonb_in path replacement create_if_missing=true"},
      {"jsonb_set_lax",
       "jsonb_in path replacement create_if_missing=true null_value_treatment='use_json_null'"},
      {"jsonb_insert", "jsonb_in path replacement insert_after=false"},
      {"jsonb_path_exists", "target path vars='{}' silent=false"},
      {"jsonb_path_match", "target path vars='{}' silent=false"},
      {"jsonb_path_query", "target path vars='{}' silent=false"},
      {"jsonb_path_query_array", "target path vars='{}' silent=false"},
      {"jsonb_path_query_first", "target path vars='{}' silent=false"}};
  const auto* found =
      std::ranges::find_if(kFunctions, [&](const auto& entry) { return function.is(entry.first); });
  return found != std::end(kFunctions) ? found->second : "";
}

}  // namespace

// Only the innermost of nested lowerings applies in one pass.
void Parser::add_lowering(uint32_t begin, std::string text) {
  if (lowerings_.empty() || lowerings_.back().range.end <= begin)
    lowerings_.push_back({cursor_.get_range_from(begin), std::move(text)});
}

std::string_view Parser::parse_source(int min_precedence) {
  return cursor_.get_text(parse_binary(min_precedence).range);
}

// An omitted bound of a slice becomes the lowest or highest index.
void Parser::parse_subscript(Expression& expression) {
  const NestingGuard guard(*this);
  const std::string_view array = cursor_.get_text(expression.operands.front().range);
  cursor_.expect_token("[");
  const std::string_view first = cursor_.peek_token().is(":") ? "0" : parse_source();
  const bool is_slice = cursor_.accept_token(":");
  const std::string_view last = !is_slice || cursor_.peek_token().is("]") ? "2147483647" : parse_source();
  cursor_.expect_token("]");
  if (is_slice && cursor_.peek_token().is("["))
    cursor_.throw_unsupported(cursor_.get_index(), "an array of several dimensions");
  add_lowering(expression.range.begin, is_slice ? fmt::format(R"("?slice"({}, {}, {}))", array, first, last)
                                                : fmt::format(R"("?subscript"({}, {}))", array, first));
}

void Parser::parse_time_zone_conversion(Expression& expression) {
  cursor_.expect_token("AT");
  const std::string_view time = cursor_.get_text(expression.operands.front().range);
  if (cursor_.accept_token("LOCAL"))
    return add_lowering(expression.range.begin, fmt::format("timezone({})", time));
  cursor_.expect_token("TIME");
  cursor_.expect_token("ZONE");
  const std::string_view zone = parse_source(kAtTimeZone + 1);
  add_lowering(expression.range.begin, fmt::format("timezone({}, {})", zone, time));
}

void Parser::parse_overlap_test(Expression& expression) {
  cursor_.expect_token("OVERLAPS");
  const Expression& left = expression.operands.front();
  const Expression right = parse_prefix();
  std::vector<std::string_view> bounds;
  for (const Expression* period : {&left, &right}) {
    if (period->kind != ExpressionKind::kRow || period->operands.size() != 2)
      cursor_.throw_error(period->range.begin, sqlstate::kSyntaxError,
                          "each operand of OVERLAPS must be a row of two values");
    for (const Expression& bound : period->operands) bounds.push_back(cursor_.get_text(bound.range));
  }
  add_lowering(expression.range.begin, fmt::format(R"("overlaps"({}))", fmt::join(bounds, ", ")));
}

// These two start after their keywords.
void Parser::parse_similarity_test(Expression& expression, bool is_negated) {
  std::string arguments(parse_source(kMembership + 1));
  if (cursor_.accept_token("ESCAPE")) arguments.append(", ").append(parse_source(kMembership + 1));
  add_lowering(expression.range.begin, fmt::format("(({}) {}~ similar_to_escape({}))",
                                                   cursor_.get_text(expression.operands.front().range),
                                                   is_negated ? "!" : "", arguments));
}

void Parser::parse_symmetric_range_test(Expression& expression, bool is_negated) {
  const NestingGuard guard(*this);
  const std::string_view first = parse_source(kIs);
  cursor_.expect_token("AND");
  const std::string_view second = parse_source(kMembership + 1);
  add_lowering(expression.range.begin,
               fmt::format("({0}(({1}) BETWEEN ({2}) AND ({3}) OR ({1}) BETWEEN ({3}) AND ({2})))",
                           is_negated ? "NOT " : "", cursor_.get_text(expression.operands.front().range),
                           first, second));
}

// Starts at ANY, SOME or ALL. `symbol` is the operator, with LIKE and ILIKE as ~~ and ~~*.
void Parser::parse_quantified_test(Expression& expression, std::string_view symbol) {
  const NestingGuard guard(*this);
  const Token operation{.text = symbol};
  const bool is_comparison = operation.is_any({"=", "<>", "!=", "<", "<=", ">", ">="});
  const Expression& left = expression.operands.front();
  const bool is_all = cursor_.read_token().is("ALL");
  const Expression& row = skip_parentheses(left);
  if ((!is_comparison && !operation.is_any({"~~", "!~~", "~~*", "!~~*", "~", "!~", "~*", "!~*"})) ||
      row.kind == ExpressionKind::kRow) {
    // The operator's results for all items decide.
    const bool has_query = is_at_subquery();
    const std::string_view items =
        cursor_.get_text(has_query ? parse_subquery()->range : parse_parenthesized_expression().range);
    const std::string columns =
        format_lowered_columns(has_query && row.kind == ExpressionKind::kRow ? row.operands.size() : 1);
    const std::string test = fmt::format("{} (SELECT ({}) {} ({}) FROM {}({}) AS quorate_items ({}))",
                                         is_all ? "false NOT IN" : "true IN", cursor_.get_text(left.range),
                                         symbol, columns, has_query ? "" : "unnest", items, columns);
    return add_lowering(
        expression.range.begin,
        has_query ? "(" + test + ")" : fmt::format(R"("?quantified"(({}) IS NULL, {}))", items, test));
  }
  std::string array;
  if (is_at_subquery()) {
    array = fmt::format("ARRAY({})", cursor_.get_text(parse_subquery()->range));
    // Only the lowest value, the highest value and a NULL can decide such a comparison.
    if (is_comparison) array = fmt::format(R"((SELECT "?extremes"({})))", array);
  } else {
    array = cursor_.get_text(parse_parenthesized_expression().range);
  }
  add_lowering(expression.range.begin,
               format_quantified_call(cursor_.get_text(left.range), symbol, is_all, array));
}

std::string format_quantified_call(std::string_view value, std::string_view symbol, bool is_all,
                                   std::string_view array) {
  return fmt::format(R"("?{}"({}, {}, '{}', {}))", contains_character(symbol, '~') ? "match" : "compare",
                     value, array, symbol, is_all);
}

// Consumes the fields and the precision that follow an interval's type name or string. Returns the further
// arguments of the function `interval` that applies them, or an empty string if there are none.
std::string Parser::parse_interval_modifiers() {
  const std::initializer_list<std::string_view> fields = {"YEAR", "MONTH", "DAY", "HOUR", "MINUTE", "SECOND"};
  const uint32_t begin = cursor_.get_index();
  if (cursor_.accept_any(fields) && cursor_.accept_token("TO") && !cursor_.accept_any(fields))
    cursor_.throw_syntax_error();
  std::string range;
  for (uint32_t index = begin; index < cursor_.get_index(); ++index)
    range.append(index == begin ? "" : " ").append(to_lower(cursor_.get_token(index).text));
  std::string_view precision = "6";
  if ((range.empty() || range.ends_with("second")) && cursor_.peek_token(1).kind == TokenKind::kNumber &&
      cursor_.accept_token("(")) {
    precision = cursor_.read_token().text;
    cursor_.expect_token(")");
  }
  return cursor_.get_index() == begin ? "" : fmt::format("'{}', {}", range, precision);
}

void Parser::lower_interval_cast(const Expression& cast, std::string_view modifiers) {
  if (!modifiers.empty())
    add_lowering(cast.range.begin, fmt::format(R"("?interval"({}, {}))",
                                               cursor_.get_text(cast.operands.front().range), modifiers));
}

// Starts after the opening parenthesis of the call. Returns false, and consumes nothing, unless the call has
// one of the special forms.
bool Parser::parse_keyword_arguments(Expression& call) {
  const Token& name = cursor_.get_token(call.token_index);
  if (name.is("_pg_expandarray")) {
    const std::string_view array = parse_source();
    cursor_.expect_token(")");
    add_lowering(call.range.begin,
                 fmt::format(R"("?element"(unnest({0}), generate_series(1, cardinality({0}))))", array));
    return true;
  }
  const std::string_view parameters = find_parameter_names(name);
  if (parameters.empty() && !name.is_any({"POSITION", "SUBSTRING", "TRIM", "OVERLAY"})) return false;
  bool has_keyword = false;
  for (uint32_t distance = 0, depth = 1;
       depth > 0 && !has_keyword && cursor_.peek_token(distance).kind != TokenKind::kEnd; ++distance) {
    const Token& token = cursor_.peek_token(distance);
    depth += token.is("(") ? 1 : token.is(")") ? -1 : 0;
    has_keyword = depth == 1 &&
                  (name.is("POSITION") ? token.is("IN")
                   : !parameters.empty()
                       ? token.is_any({"=>", ":="})
                       : token.is_any({"FROM", "FOR", "SIMILAR", "PLACING", "BOTH", "LEADING", "TRAILING"}) &&
                             !cursor_.get_token(cursor_.get_index() + distance - 1).is("DISTINCT"));
  }
  if (!has_keyword) return false;
  std::string text;
  if (name.is("POSITION")) {
    const std::string_view part = parse_source(kOtherOperator);
    cursor_.expect_token("IN");
    text = fmt::format(R"("position"({}, {}))", parse_source(), part);
  } else if (!parameters.empty()) {
    text = parse_named_arguments(name.text, parameters);
  } else {
    text = name.is("TRIM") ? parse_trim_arguments() : parse_substring_arguments(name.text);
  }
  cursor_.expect_token(")");
  add_lowering(call.range.begin, std::move(text));
  return true;
}

// Each of these returns the lowered call.
std::string Parser::parse_trim_arguments() {
  const char* function = cursor_.accept_token("LEADING")    ? "ltrim"
                         : cursor_.accept_token("TRAILING") ? "rtrim"
                                                            : "btrim";
  cursor_.accept_token("BOTH");
  std::vector<std::string_view> arguments;
  if (!cursor_.peek_token().is("FROM")) arguments.push_back(parse_source());
  if (cursor_.accept_token("FROM")) arguments.insert(arguments.begin(), parse_source());
  while (cursor_.accept_token(",")) arguments.push_back(parse_source());
  return fmt::format("{}({})", function, fmt::join(arguments, ", "));
}

std::string Parser::parse_substring_arguments(std::string_view function) {
  std::string text = fmt::format("{}({}", function, parse_source(kOtherOperator));
  if (cursor_.accept_token("SIMILAR")) {
    text.append(", ").append(parse_source(kOtherOperator));
    cursor_.expect_token("ESCAPE");
    return text.append(", ").append(parse_source()).append(")");
  }
  if (cursor_.accept_token("PLACING")) text.append(", ").append(parse_source());
  std::string_view length = cursor_.accept_token("FOR") ? parse_source() : "";
  const std::string_view start = cursor_.accept_token("FROM") ? parse_source() : "";
  if (length.empty() && cursor_.accept_token("FOR")) length = parse_source();
  if (start.empty() && length.empty()) cursor_.throw_syntax_error();
  if (start.empty()) return text + fmt::format(", 1, CAST({} AS int4))", length);
  return text + fmt::format(", {}{}{})", start, length.empty() ? "" : ", ", length);
}

// `parameters` is a result of find_parameter_names.
std::string Parser::parse_named_arguments(std::string_view function, std::string_view parameters) {
  std::vector<std::string_view> names;
  std::vector<std::string_view> arguments;
  for (std::string_view rest = parameters; !rest.empty(); rest = split_once(rest, ' ').second) {
    const auto [name, default_value] = split_once(split_once(rest, ' ').first, '=');
    names.push_back(name);
    arguments.push_back(default_value);
  }
  const auto refuse_call = [&] {
    cursor_.throw_error(cursor_.get_index(), sqlstate::kUndefinedFunction,
                        fmt::format("the arguments do not match {}({})", function, fmt::join(names, ", ")));
  };
  std::vector<bool> is_given(names.size());
  size_t next_index = 0;
  do {
    size_t index = next_index++;
    if (cursor_.peek_token(1).is_any({"=>", ":="})) {
      index = std::ranges::find(names, cursor_.read_folded_name()) - names.begin();
      cursor_.read_token();
      next_index = names.size();
    }
    if (index >= names.size() || is_given[index]) refuse_call();
    is_given[index] = true;
    arguments[index] = parse_source();
  } while (cursor_.accept_token(","));
  if (std::ranges::count(arguments, "") != 0) refuse_call();
  return fmt::format("{}({})", function, fmt::join(arguments, ", "));
}

// Starts after a call of json_to_record or one of its relatives in FROM, which becomes a subquery that
// converts each member of the list of columns.
void Parser::parse_record_definition(const TableReference& table) {
  const std::string_view json_type = split_once(table.name, '_').first;
  cursor_.accept_token("AS");
  const std::string alias = cursor_.peek_token().is("(") ? table.name : cursor_.read_name();
  std::vector<std::string> items;
  cursor_.expect_token("(");
  do {
    const std::string name = cursor_.read_folded_name();
    const uint32_t type_index = cursor_.get_index();
    record_object(type_index, NameRole::kType);
    const DeclaredType type = cursor_.read_type();
    const Type element_type = get_element_type(type.type);
    // A cast would cut a text that does not fit.
    if (is_text_type(element_type) && type.length >= 0)
      cursor_.throw_unsupported(type_index, fmt::format("a length in an array column of {}", table.name),
                                "Use text[].");
    const std::string member = fmt::format("quorate_object -> {}", quote_literal(name));
    std::string value = fmt::format("quorate_object ->> {}", quote_literal(name));
    if (is_text_type(type.type) && type.length >= 0) {
      value = fmt::format(R"("?check_length"({}, {}))", value, type.length);
    } else if (is_json_type(type.type)) {
      value = fmt::format("CASE WHEN {} IS NOT NULL THEN {} END", value, member);
    } else if (element_type != Type::kUnknown) {
      value = fmt::format("CASE WHEN {} IS NOT NULL THEN ARRAY(SELECT * FROM {}_array_elements{}({})) END",
                          value, json_type, is_json_type(element_type) ? "" : "_text", member);
    }
    items.push_back(fmt::format("CAST({} AS {}) AS {}", value,
                                cursor_.get_text(cursor_.get_range_from(type_index)),
                                quote_identifier(name)));
  } while (cursor_.accept_token(","));
  cursor_.expect_token(")");
  if (names_ != nullptr) return;
  const std::string source = fmt::format(R"("?objects"(CAST({} AS {}), {}))",
                                         cursor_.get_text(table.calls.front().operands.front().range),
                                         json_type, table.name.ends_with("set"));
  add_lowering(table.name_range.begin - (table.is_lateral ? 1 : 0),
               fmt::format("LATERAL (SELECT {} FROM {} AS quorate_object) AS {}", fmt::join(items, ", "),
                           source, quote_identifier(alias)));
}

void lower_populated_call(const TableReference& table, std::string_view definition,
                          const TokenCursor& cursor) {
  const TokenRange range{table.name_range.begin,
                         definition.empty() ? table.name_range.end : table.alias_range.end};
  restart_translation(cursor, {{range, fmt::format("{}_to_record{}({}){}", split_once(table.name, '_').first,
                                                   table.name.ends_with("set") ? "set" : "",
                                                   cursor.get_text(table.calls.front().range), definition)}});
}

// Starts after the closing parenthesis of a call whose last argument follows VARIADIC.
void Parser::lower_variadic_call(const Expression& call) {
  std::vector<std::string_view> arguments;
  arguments.reserve(call.operands.size());
  for (const Expression& argument : call.operands) arguments.push_back(cursor_.get_text(argument.range));
  add_lowering(call.range.begin, fmt::format(R"("?variadic:{}"({}))",
                                             cursor_.get_token(call.token_index).kind == TokenKind::kWord
                                                 ? to_lower(cursor_.get_token(call.token_index).text)
                                                 : "quoted name",
                                             fmt::join(arguments, ", ")));
}

// Starts after IS [NOT] JSON.
void Parser::parse_json_test(Expression& expression, bool is_negated) {
  const std::string kind = cursor_.peek_token().is_any({"VALUE", "ARRAY", "OBJECT", "SCALAR"})
                               ? to_lower(cursor_.read_token().text)
                               : "value";
  const bool needs_unique_keys = cursor_.accept_sequence({"WITH", "UNIQUE"});
  if (needs_unique_keys || cursor_.accept_sequence({"WITHOUT", "UNIQUE"})) cursor_.accept_token("KEYS");
  add_lowering(expression.range.begin,
               fmt::format(R"(({}"?is_json"({}, '{}', {})))", is_negated ? "NOT " : "",
                           cursor_.get_text(expression.operands.front().range), kind, needs_unique_keys));
}

// Starts after WITHIN GROUP. The sorted value becomes the first argument of an ordinary ordered aggregate.
void Parser::parse_ordered_set(Expression& call) {
  cursor_.expect_token("(");
  cursor_.expect_token("ORDER");
  cursor_.expect_token("BY");
  const std::vector<OrderingTerm> terms = parse_ordering();
  cursor_.expect_token(")");
  const Token& name = cursor_.get_token(call.token_index);
  if (!name.is_any({"percentile_cont", "percentile_disc", "mode"}) || terms.size() != 1 || call.is_distinct ||
      !call.ordering_terms.empty())
    cursor_.throw_unsupported(call.token_index, fmt::format("WITHIN GROUP in this call of {}", name.text));
  std::string arguments(cursor_.get_text(terms.front().expression.range));
  for (const Expression& fraction : call.operands)
    arguments.append(", ").append(cursor_.get_text(fraction.range));
  add_lowering(call.range.begin, fmt::format(R"("?{}"({} ORDER BY {}))", to_lower(name.text), arguments,
                                             cursor_.get_text(terms.front().range)));
}

}  // namespace quorate::sql
