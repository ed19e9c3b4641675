#include <fmt/format.h>

#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/resolver.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

constexpr ValueType kBooleanValue{{Type::kBoolean}, true};
constexpr std::string_view kMisplacedInterval =
    "an interval outside timestamp + interval and timestamp - interval";

std::span<Expression> get_row_fields(Expression& expression) {
  return expression.kind == ExpressionKind::kRow ? std::span(expression.operands) : std::span(&expression, 1);
}

}  // namespace

Resolver::Resolver(std::string_view text, ResolverContext& context)
    : context_(context),
      cursor_(text),
      rewriter_(cursor_),
      parser_(cursor_, rewriter_),
      coercer_(cursor_, rewriter_, context.parameters) {}

Resolver::DepthGuard::DepthGuard(ResolverContext& context, size_t level_count)
    : context_(context), level_count_(level_count) {
  context.depth += level_count;
  check_expression_depth(context.depth);
}

Expression& Resolver::make_placeholder(const ValueType& type) {
  if (placeholders_.size() == limits::kMaxStatementTokens) {
    throw SqlException(sqlstate::kProgramLimitExceeded,
                       fmt::format("statement exceeds the limit of {} tokens once each * is expanded",
                                   limits::kMaxStatementTokens));
  }
  return placeholders_.emplace_back(Expression{.kind = ExpressionKind::kColumn, .type = type});
}

void Resolver::resolve_as(Expression& expression, const Scope& scope, Type type) {
  resolve_expression(expression, scope);
  if (expression.kind != ExpressionKind::kLiteral) coercer_.suggest_type(expression, type);
}

void Resolver::resolve_children(Expression& expression, const Scope& scope) {
  for (Expression& operand : expression.operands) resolve_expression(operand, scope);
  for (Expression& clause : expression.clauses) resolve_expression(clause, scope);
}

void Resolver::resolve_expression(Expression& expression, const Scope& scope) {
  const DepthGuard guard(context_);
  switch (expression.kind) {
    case ExpressionKind::kLiteral:
      return coercer_.type_literal(expression);
    case ExpressionKind::kParameter:
      resolve_parameter(expression);
      if (expression.get_type() == Type::kInterval) {
        cursor_.throw_unsupported(expression.token_index, kMisplacedInterval);
      }
      return;
    case ExpressionKind::kColumn:
      return resolve_column(expression, scope);
    case ExpressionKind::kArithmetic:
      return resolve_arithmetic(expression, scope);
    case ExpressionKind::kCast:
      return resolve_cast(expression, scope);
    case ExpressionKind::kInQuery:
      return resolve_in_query(expression, scope);
    case ExpressionKind::kInArray:
      return resolve_in_array(expression, scope);
    case ExpressionKind::kSubquery:
    case ExpressionKind::kExists: {
      const ResolvedColumns columns = resolve_query(*expression.query, scope, {});
      if (columns.size() == 1) expression.type = columns.front().type;
      if (expression.kind == ExpressionKind::kExists) expression.type = kBooleanValue;
      return;
    }
    default:
      resolve_children(expression, scope);
      type_operator(expression);
  }
}

void Resolver::type_operator(Expression& expression) {
  const auto suggest_to_all = [&](std::vector<Expression>& operands, Type type) {
    for (Expression& operand : operands) {
      if (operand.kind != ExpressionKind::kLiteral) coercer_.suggest_type(operand, type);
    }
  };
  switch (expression.kind) {
    case ExpressionKind::kSearchedCase:
      suggest_to_all(expression.clauses, Type::kBoolean);
      return coercer_.type_alternatives(expression);
    case ExpressionKind::kSimpleCase:
      coercer_.unify_operands(get_pointers(expression.clauses));
      return coercer_.type_alternatives(expression);
    case ExpressionKind::kParentheses:
    case ExpressionKind::kNegation:
      return coercer_.type_alternatives(expression);
    case ExpressionKind::kBitwise:
    case ExpressionKind::kLogical:
      expression.type = {{expression.kind == ExpressionKind::kBitwise ? Type::kInt8 : Type::kBoolean}, true};
      return suggest_to_all(expression.operands, expression.get_type());
    case ExpressionKind::kJsonAccess:
      if (cursor_.get_token(expression.token_index).is("->")) expression.type = {{Type::kJson}};
      return;
    case ExpressionKind::kComparison:
      return type_comparison(expression);
    case ExpressionKind::kConcatenation:
      return type_concatenation(expression);
    case ExpressionKind::kPattern:
      return type_pattern(expression);
    case ExpressionKind::kFunction:
      return type_function(expression);
    case ExpressionKind::kDefault:
      cursor_.throw_error(expression.token_index, sqlstate::kSyntaxError,
                          "DEFAULT is not allowed in this context");
    case ExpressionKind::kArray:
      cursor_.throw_unsupported(expression.token_index, "ARRAY outside = ANY (...) and <> ALL (...)");
    case ExpressionKind::kInterval:
      cursor_.throw_unsupported(expression.token_index, kMisplacedInterval);
    default:
      return;
  }
}

void Resolver::resolve_parameter(Expression& expression) {
  const Token& token = cursor_.get_token(expression.token_index);
  if (token.kind == TokenKind::kParameter) {
    expression.parameter_number = get_parameter_number(cursor_, expression.token_index);
  } else if (context_.procedure != nullptr) {
    const std::vector<ProcedureParameter>& parameters = context_.procedure->parameters;
    if (const ProcedureParameter* parameter = find_by_name(parameters, token.text.substr(1))) {
      expression.parameter_number = static_cast<uint32_t>(parameter - parameters.data() + 1);
      rewriter_.replace_token(expression.token_index, fmt::format("?{}", expression.parameter_number));
    }
  }
  if (is_stored_ || expression.parameter_number == 0 ||
      expression.parameter_number > context_.parameters.size()) {
    cursor_.throw_error(expression.token_index, sqlstate::kUndefinedParameter,
                        "there is no parameter " + quote_for_message(token.text),
                        "Queries and writes take $1, $2, ...; the body of a procedure takes :name.");
  }
  coercer_.type_parameter(expression);
}

const ResolvedColumn* Resolver::find_column(const Expression& reference, const Scope& scope) const {
  const bool is_qualified = reference.range.begin != reference.token_index;
  const std::string table = is_qualified ? unquote_token(cursor_.get_token(reference.token_index - 2)) : "";
  return scope.find_column(table, unquote_token(cursor_.get_token(reference.token_index)));
}

void Resolver::resolve_column(Expression& expression, const Scope& scope) {
  // SQLite does not know the alias in RETURNING.
  if (!scope.returning_alias.empty() && expression.range.begin + 2 == expression.token_index &&
      equals_ignoring_case(unquote_token(cursor_.get_token(expression.range.begin)), scope.returning_alias)) {
    rewriter_.erase_range({expression.range.begin, expression.token_index});
  }
  if (const ResolvedColumn* column = find_column(expression, scope)) {
    expression.type = column->type;
  } else if (cursor_.get_token(expression.token_index).is_any({"rowid", "oid", "_rowid_"})) {
    expression.type = {{Type::kInt8}, true};
  }
}

void Resolver::resolve_arithmetic(Expression& expression, const Scope& scope) {
  resolve_expression(expression.operands[0], scope);
  Expression& right = expression.operands[1];
  const bool is_interval_cast = right.kind == ExpressionKind::kInterval;
  Expression& operand = is_interval_cast ? right.operands.front() : right;
  if (operand.kind == ExpressionKind::kParameter) {
    resolve_parameter(operand);
    if (is_interval_cast) coercer_.suggest_type(operand, Type::kInterval);
  } else {
    resolve_as(operand, scope, is_interval_cast ? Type::kText : Type::kUnknown);
  }
  if (is_interval_cast) erase_cast_syntax(right);
  coercer_.type_arithmetic(expression);
}

// Leaves the operand, and the parentheses of CAST.
void Resolver::erase_cast_syntax(const Expression& expression) {
  const TokenRange operand = expression.operands.front().range;
  const uint32_t kept_count = cursor_.get_token(expression.token_index).is("CAST") ? 1 : 0;
  rewriter_.erase_range({expression.range.begin, operand.begin - kept_count});
  rewriter_.erase_range({operand.end, expression.range.end - kept_count});
}

void Resolver::resolve_cast(Expression& expression, const Scope& scope) {
  Expression& operand = expression.operands.front();
  resolve_expression(operand, scope);
  const DeclaredType target = expression.type.declared;
  const Type source = operand.get_type();
  // CAST to one of SQLite's own types keeps SQLite's meaning, unless that would expose a stored form.
  if (cursor_.get_token(expression.token_index).is("CAST") && operand.range.end + 3 == expression.range.end &&
      cursor_.get_token(operand.range.end + 1).is_any({"INTEGER", "REAL", "TEXT", "BLOB"}) &&
      source != Type::kNumeric && !is_formatted_type(source) &&
      !(source == Type::kBoolean && target.type == Type::kText)) {
    if (operand.kind == ExpressionKind::kParameter) coercer_.suggest_type(operand, target.type);
    expression.type.is_stored_form = target.type != Type::kText;
    return;
  }
  coercer_.cast_to(operand, target, !is_stored_);
  erase_cast_syntax(expression);
  expression.type = operand.type;

  expression.parameter_number = operand.parameter_number;
  if (operand.kind == ExpressionKind::kLiteral) expression.constant = std::move(operand.constant);
  expression.narrowing = operand.narrowing;
}

void Resolver::resolve_in_query(Expression& expression, const Scope& scope) {
  resolve_children(expression, scope);
  const std::span<Expression> fields = get_row_fields(expression.operands.front());
  QueryUse use;
  for (const Expression& field : fields) {
    const bool has_fixed_type = !field.is_flexible && field.kind != ExpressionKind::kLiteral;
    use.suggested_types.push_back(has_fixed_type ? field.get_type() : Type::kUnknown);
  }
  const ResolvedColumns columns = resolve_query(*expression.query, scope, use);
  for (size_t index = 0; index < std::min(fields.size(), columns.size()); ++index) {
    coercer_.unify_operands(std::array{&fields[index], &make_placeholder(columns[index].type)});
  }
  expression.type = kBooleanValue;
}

void Resolver::resolve_in_array(Expression& expression, const Scope& scope) {
  Expression& left = expression.operands[0];
  Expression& array = expression.operands[1];
  expression.type = kBooleanValue;
  resolve_expression(left, scope);
  if (array.kind == ExpressionKind::kArray ||
      (array.kind == ExpressionKind::kCast && array.operands.front().kind == ExpressionKind::kArray)) {
    return resolve_array_constructor(left, array, scope);
  }
  resolve_expression(array, scope);
  if (array.is_flexible && !left.is_flexible && left.get_type() == Type::kUnknown &&
      (left.kind != ExpressionKind::kColumn || find_column(left, scope) != nullptr)) {
    cursor_.throw_error(array.range.begin, sqlstate::kIndeterminateDatatype,
                        "could not determine the type of the array",
                        "Cast it, for example with ::text[] or ::bigint[].");
  }
  const Type left_array_type = get_array_type(left.get_type());
  if (get_element_type(array.get_type()) == Type::kUnknown) {
    coercer_.assign_to(array, {left_array_type != Type::kUnknown ? left_array_type : Type::kTextArray});
  }
  Type element_type = get_element_type(array.get_type());
  if (element_type == Type::kDate && is_datetime_type(left.get_type())) element_type = left.get_type();
  if (is_text_type(element_type) && left_array_type != Type::kUnknown) element_type = left.get_type();
  coercer_.unify_operands(std::array{&left, &make_placeholder({{element_type}, true})});
  const auto [prefix, suffix] = format_conversion({}, {element_type}, false);
  // A NULL array compares as one NULL element. The inner SELECT keeps json_each's columns out of its scope.
  rewriter_.wrap_range(array.range, fmt::format("SELECT {}value{} FROM (SELECT coalesce(", prefix, suffix),
                       ", '[null]') AS elements), json_each(elements)");
}

void Resolver::resolve_array_constructor(Expression& left, Expression& array, const Scope& scope) {
  const bool has_cast = array.kind == ExpressionKind::kCast;
  Expression& constructor = has_cast ? array.operands.front() : array;
  resolve_children(constructor, scope);
  std::vector<Expression*> operands = get_pointers(constructor.operands);
  for (Expression* element : operands) {
    if (has_cast) coercer_.cast_to(*element, {get_element_type(array.get_type())}, true);
  }
  operands.push_back(&left);
  coercer_.unify_operands(operands);
  rewriter_.erase_range({array.range.begin, constructor.range.begin + 2});
  rewriter_.erase_range({constructor.range.end - 1, array.range.end});
}

void Resolver::type_comparison(Expression& expression) {
  expression.type = kBooleanValue;
  const size_t field_count = get_row_fields(expression.operands.front()).size();
  for (size_t index = 0; index < field_count; ++index) {
    std::vector<Expression*> fields;
    for (Expression& operand : expression.operands) {
      if (get_row_fields(operand).size() != field_count) return;
      fields.push_back(&get_row_fields(operand)[index]);
    }
    coercer_.unify_operands(fields);
    order_untyped_parameters(expression, fields);
  }
  if (field_count == 1) compare_untyped_parameters(expression);
}

void Resolver::type_concatenation(Expression& expression) {
  coercer_.refuse_jsonb_operand(expression);
  const auto is_bytea = [](const Expression& operand) { return operand.get_type() == Type::kBytea; };
  const Type type = std::ranges::any_of(expression.operands, is_bytea) ? Type::kBytea : Type::kText;
  for (Expression& operand : expression.operands) {
    coercer_.suggest_type(operand, type);
    if (operand.get_type() == Type::kNumeric) coercer_.assign_to(operand, {Type::kText});
  }
  if (type == Type::kBytea) rewriter_.wrap_range(expression.range, "CAST(", " AS BLOB)");
  expression.type = {{type}};
}

void Resolver::type_pattern(Expression& expression) {
  expression.type = kBooleanValue;
  for (Expression& operand : expression.operands) coercer_.suggest_type(operand, Type::kText);
  const Token& symbol = cursor_.get_token(expression.token_index);
  if (symbol.is("ILIKE")) {
    rewriter_.replace_token(expression.token_index, "LIKE");
    for (const Expression& operand : expression.operands)
      rewriter_.wrap_range(operand.range, "quorate_fold_case(", ")");
    // ILIKE is PostgreSQL's operator, so it has PostgreSQL's default escape character.
    if (expression.operands.size() == 2)
      rewriter_.wrap_range(expression.operands.back().range, "", R"( ESCAPE '\')");
  } else if (symbol.kind == TokenKind::kOperator) {
    const TokenRange between{expression.operands[0].range.end, expression.operands[1].range.begin};
    const bool is_negated = symbol.text.starts_with('!') != cursor_.get_token(between.begin).is("NOT");
    rewriter_.replace_range(between, ",");
    rewriter_.wrap_range(expression.range,
                         fmt::format("({}quorate_match{}(", is_negated ? "NOT " : "",
                                     symbol.text.ends_with('*') ? "_any_case" : ""),
                         "))");
  }
}

}  // namespace quorate::sql
