// Resolves names, parameters, casts and subqueries, and dispatches the other expressions.
#include <fmt/format.h>

#include "base/limits.h"
#include "base/sqlstate.h"
#include "dialect/catalog/domains.h"
#include "dialect/functions/locale_collations.h"
#include "dialect/functions/text.h"
#include "dialect/lower/domain_casts.h"
#include "dialect/resolve/folding.h"
#include "dialect/resolve/grouping.h"
#include "dialect/resolve/procedure_parameters.h"
#include "dialect/resolve/resolver.h"
#include "dialect/syntax/lowering.h"
#include "dialect/syntax/string_forms.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

// Bounds the memory of the placeholders that each * expands to.
constexpr size_t kPlaceholderNodeCount = 4;

// Sets the collation of a resolved expression. That of a column or a subquery is implicit.
void assign_collation(Expression& expression) {
  if (expression.kind == ExpressionKind::kColumn || expression.kind == ExpressionKind::kSubquery) {
    expression.collation = make_implicit(expression.type.collation);
  } else if (expression.kind != ExpressionKind::kCollation &&
             (is_text_type(expression.get_type()) || is_text_type(get_element_type(expression.get_type())))) {
    expression.collation = derive_collation(expression.operands);
  }
  expression.type.collation = expression.collation;
}

bool has_collated_operand(const Expression& expression) {
  const auto is_collated = [](const Expression& operand) {
    const Expression& inner = skip_parentheses(operand);
    return operand.is_collated || (inner.kind == ExpressionKind::kRow && has_collated_operand(inner));
  };
  return std::ranges::any_of(expression.operands, is_collated) ||
         std::ranges::any_of(expression.clauses, is_collated);
}

}  // namespace

Resolver::Resolver(std::string_view text, ResolverContext& context)
    : context_(context),
      cursor_(text),
      rewriter_(cursor_),
      parser_(cursor_, rewriter_),
      coercer_(cursor_, rewriter_, context.schema, context.parameters, context.typing) {
  cursor_.set_type_lookup([&context](const std::string& name, bool is_array) {
    return find_user_type(context.schema, name, is_array);
  });
  if (has_strict_typing()) lower_string_forms(cursor_);
  parser_.allow_keyword_names();
  if (!has_strict_typing()) cursor_.set_type_names(TypeNames::kSqlite);
  if (context.procedure != nullptr) cursor_.set_type_names(context.procedure->type_names);
}

Expression& Resolver::make_placeholder(const ValueType& type, std::string sql) {
  const ExpansionMeter::Level level(expansion_, {kPlaceholderNodeCount});
  return placeholders_.emplace_back(Expression{
      .kind = ExpressionKind::kColumn, .range = rewriter_.add_fragment(std::move(sql)), .type = type});
}

void Resolver::resolve_condition(Expression& condition, const Scope& scope, std::string_view construct) {
  resolve_expression(condition, scope);
  coercer_.require_boolean(condition, construct);
}

void Resolver::resolve_expressions(std::vector<Expression>& expressions, const Scope& scope) {
  for (Expression& expression : expressions) resolve_expression(expression, scope);
}

void Resolver::resolve_expression(Expression& expression, const Scope& scope) {
  parser_.apply_lowerings();
  const ExpansionMeter::Level level(expansion_);
  const size_t earlier_aggregate_count = scope.progress.aggregate_count;
  resolve_by_kind(expression, scope);
  if (expression.kind != ExpressionKind::kFunction ||
      scope.progress.aggregate_count == earlier_aggregate_count)
    expression.folding = find_folding(expression, cursor_.get_token(expression.token_index));
  expression.type.typing = std::max(expression.type.typing, context_.typing);
  assign_collation(expression);
  // In SQLite, an operand's collation would also apply to all enclosing expressions.
  if (has_collated_operand(expression)) rewriter_.wrap_range(expression.range, "(", ") COLLATE BINARY");
  if (expression.needs_parentheses) rewriter_.wrap_range(expression.range, "(", ")");
}

void Resolver::resolve_by_kind(Expression& expression, const Scope& scope) {
  using enum ExpressionKind;
  switch (expression.kind) {
    case kLiteral:
      return coercer_.type_literal(expression);
    case kParameter:
      return resolve_parameter(expression);
    case kColumn:
      return resolve_column(expression, scope);
    case kParentheses:
      resolve_expression(expression.operands.front(), scope);
      return adopt_operand(expression);
    case kCollation:
      return resolve_collation(expression, scope);
    case kCast:
      return resolve_cast(expression, scope);
    case kSearchedCase:
    case kSimpleCase:
      return resolve_case(expression, scope);
    case kOperator:
    case kFunction:
      return resolve_call(expression, scope);
    case kSubquery:
      return resolve_scalar_subquery(expression, scope);
    case kRaise:
      for (Expression& message : expression.operands) {
        resolve_expression(message, scope);
        coercer_.cast_to(message, {Type::kText});
      }
      expression.type.is_error = has_strict_typing();
      return;
    case kDefault:
      cursor_.throw_error(expression.token_index, sqlstate::kSyntaxError,
                          "DEFAULT is not allowed in this context");
    case kArray:
      return resolve_array_value(expression, scope);
    case kRow:
      return resolve_record_value(expression, scope);
    default:
      expression.type = {{Type::kBoolean}};
      return resolve_predicate(expression, scope);
  }
}

void Resolver::adopt_operand(Expression& expression) {
  Expression& operand = expression.operands.front();
  expression.type = operand.type;
  expression.is_flexible = operand.is_flexible;
  expression.parameter_number = operand.parameter_number;
  expression.constant = std::move(operand.constant);
}

void Resolver::resolve_parameter(Expression& expression) {
  const Token& token = cursor_.get_token(expression.token_index);
  if (token.kind == TokenKind::kParameter) {
    expression.parameter_number = get_parameter_number(cursor_, expression.token_index);
  } else if (context_.procedure != nullptr) {
    expression.parameter_number = find_parameter_number(*context_.procedure, token);
  }
  if (is_stored_ || expression.parameter_number == 0 ||
      expression.parameter_number > context_.parameters.size()) {
    cursor_.throw_error(expression.token_index, sqlstate::kUndefinedParameter,
                        "there is no parameter " + quote_for_message(token.text),
                        "Queries and writes take $1, $2, ...; the body of a procedure takes :name.");
  }
  coercer_.type_parameter(expression);
  // A procedure's argument is bound in its stored form if it has one.
  if (context_.procedure != nullptr) {
    rewriter_.replace_token(expression.token_index, fmt::format("?{}", expression.parameter_number));
    expression.type.is_stored_form = true;
    coercer_.widen_numeric(expression);
  }
}

// As in PostgreSQL, a column or a table hides a parameter of its name, and a result column's alias does not.
void Resolver::lower_parameter_name(const Expression& reference, const Scope& scope) {
  if (context_.procedure == nullptr) return;
  const std::string qualifier = get_qualifier(reference);
  const std::string name = get_name(reference);
  if ((!qualifier.empty() && !equals_ignoring_case(qualifier, context_.procedure->name)) ||
      scope.find_source(qualifier.empty() ? name : qualifier) != nullptr)
    return;
  if (std::string text = format_lowered_parameter(*context_.procedure, name, !qualifier.empty());
      !text.empty())
    restart_translation(cursor_, {{reference.range, std::move(text)}});
}

std::string Resolver::get_qualifier(TokenRange range) const {
  if (range.begin + 1 == range.end) return "";
  std::string table = unquote_token(cursor_.get_token(range.end - 3));
  if (range.end < range.begin + 5 || !has_strict_typing()) return table;
  const std::string schema = unquote_token(cursor_.get_token(range.end - 5));
  return (equals_ignoring_case(schema, "main") ? "public" : schema) + "." + table;
}

std::string Resolver::get_name(const Expression& expression) const {
  return unquote_token(cursor_.get_token(expression.token_index));
}

void Resolver::resolve_column(Expression& expression, const Scope& scope) {
  const std::string qualifier = get_qualifier(expression);
  const ColumnMatch match = scope.find_column(qualifier, get_name(expression));
  // SQLite goes on to an outer table of the same name.
  const bool is_hidden = !qualifier.empty() && context_.typing == Typing::kStrict &&
                         match.source != scope.find_source(qualifier);
  if (match.column == nullptr || (is_hidden && !match.source->has_arguments))
    return resolve_sqlite_name(expression, scope);
  // A table of a function's query hides a parameter of its name.
  for (const Scope* inner = &scope; match.source->has_arguments && qualifier.empty() && inner != match.scope;
       inner = inner->parent) {
    if (find_by_name(inner->sources, get_name(expression)) != nullptr &&
        resolve_whole_row(expression, get_name(expression), scope))
      return;
  }
  if (match.is_ambiguous) {
    cursor_.throw_error(
        expression.range.begin, sqlstate::kAmbiguousColumn,
        fmt::format("column reference {} is ambiguous", quote_for_message(match.column->name)));
  }
  // In PostgreSQL these keywords are functions, even beside a column of that name.
  if (qualifier.empty() && has_strict_typing() &&
      cursor_.get_token(expression.token_index)
          .is_any({"USER", "CURRENT_ROLE", "SYSTEM_USER", "CURRENT_CATALOG"})) {
    cursor_.throw_unsupported(expression.token_index,
                              fmt::format("the keyword {} as a column reference", get_name(expression)),
                              "Put the name in double quotes, or qualify it.");
  }
  refer_to_column(expression, match);
  expression.is_row_field = match.source->needs_qualifier && match.source->name != "excluded";
  if (const Clause owner_clause = match.scope->progress.clause;
      owner_clause == Clause::kWhere || owner_clause == Clause::kJoinCondition) {
    check_filtered_column(*match.column, expression.range.begin);
  }
  // SQLite could take a bare name for a result column's alias, for a column of a table outside the join, or
  // for one that is added later.
  const Clause clause = scope.progress.clause;
  const bool may_be_captured = qualifies_all_names() || has_renamed_columns_ || match.scope != &scope ||
                               clause == Clause::kJoinCondition || clause == Clause::kOrderBy ||
                               (clause == Clause::kOther && scope.block != nullptr);
  if ((qualifier.empty() ? may_be_captured : !match.source->sql_name.empty()) ||
      !match.column->substitute.empty() || match.column->has_other_sql_name() || match.source->is_joined ||
      match.source->has_arguments) {
    rewriter_.replace_range(expression.range, format_reference(*match.source, *match.column));
  }
}

void Resolver::refer_to_column(Expression& reference, const ColumnMatch& match) {
  reference.type = match.column->type;
  reference.folding = match.column->folding;
  reference.identity = match.column->get_identity();
  expansion_.add_copy(match.column->expansion);
  if (match.column->access) context_.accesses.push_back(*match.column->access);
  BlockProgress& progress = match.scope->progress;
  ++progress.reference_count;
  progress.first_referenced_index =
      std::min<size_t>(progress.first_referenced_index, match.source - match.scope->sources.data());
  if (progress.is_after_grouping())
    progress.grouped_uses.push_back({reference.range.begin, match.source, match.column});
  if (progress.clause == Clause::kGroupBy)
    progress.key_uses.push_back({reference.range.begin, match.source, match.column});
}

// Resolves what only SQLite knows: the rowid, and a result column's alias inside an expression.
void Resolver::resolve_sqlite_name(Expression& expression, const Scope& scope) {
  const std::string qualifier = get_qualifier(expression);
  const std::string name = get_name(expression);
  lower_parameter_name(expression, scope);
  for (const Scope* owner = &scope; owner != nullptr; owner = owner->parent) {
    const OutputColumn* output = qualifier.empty() ? find_by_name(owner->outputs, name) : nullptr;
    if (output == nullptr || output->item == nullptr || !output->item->name) continue;
    // As in SQLite, the copy is evaluated on its own.
    const Volatility volatility =
        find_volatility(cursor_.get_text(output->expression->range), context_.schema);
    if (volatility == Volatility::kEffect)
      refuse_effect(expression.range.begin, "through a result column's alias");
    record_volatile_call(volatility, expression.range.begin, scope);
    coercer_.suggest_type(*output->expression, {Type::kText});
    expansion_.add_copy(output->expansion);
    expression.type = output->expression->type;
    rewriter_.replace_range(expression.range, "(" + rewriter_.render_range(output->expression->range) + ")");
    return;
  }
  if ((qualifier.empty() || name == "*") &&
      resolve_whole_row(expression, qualifier.empty() ? name : qualifier, scope))
    return;
  if (const Token& word = cursor_.get_token(expression.token_index);
      qualifier.empty() && word.is_any({"USER", "CURRENT_ROLE", "CURRENT_CATALOG"}))
    restart_translation(cursor_, {{expression.range, fmt::format(R"("{}"())", to_lower(word.text))}});
  if (resolve_update_marker(expression, scope)) return;
  const Source* source = qualifier.empty() ? nullptr : scope.find_source(qualifier);
  if (!qualifier.empty() && source == nullptr) {
    cursor_.throw_error(expression.range.begin, sqlstate::kUndefinedTable,
                        "missing FROM-clause entry for table " + quote_for_message(qualifier));
  }
  const bool is_ctid = name == "ctid";
  if (!is_ctid && !Token{.text = name}.is_any({"rowid", "oid", "_rowid_"})) {
    cursor_.throw_error(expression.range.begin, sqlstate::kUndefinedColumn,
                        fmt::format("column {} does not exist", quote_for_message(name)));
  }
  // The rowid may be the key of any of these tables.
  for (const Scope* owner = &scope; owner != nullptr; owner = owner->parent) {
    for (const Source& table : owner->sources) {
      for (const ResolvedColumn& column : table.columns) {
        if (column.access && column.is_key) context_.accesses.push_back(*column.access);
      }
    }
  }
  if (is_ctid) return resolve_row_position(expression, source, scope);
  if (source != nullptr && !source->sql_name.empty())
    rewriter_.replace_range(expression.range, quote_identifier(source->sql_name) + "." + name);
  expression.type = {.declared = kIntegerType};
}

// PostgreSQL's ctid tells equal rows apart, as the rowid does. Only that use is supported, since their values
// differ.
void Resolver::resolve_row_position(Expression& reference, const Source* source, const Scope& scope) {
  const bool is_returned = scope.progress.clause == Clause::kItems && scope.parent->parent->parent == nullptr;
  if (is_returned || cursor_.get_token(reference.range.end).is("::") ||
      (scope.block == nullptr && scope.progress.clause != Clause::kWhere))
    cursor_.throw_unsupported(reference.range.begin, "returning or converting ctid", "Use the primary key.");
  rewriter_.replace_range(
      reference.range, (source != nullptr ? quote_identifier(source->get_sql_name()) + "." : "") + "_rowid_");
  reference.type = {{Type::kInt8}};
}

void Resolver::resolve_collation(Expression& expression, const Scope& scope) {
  Expression& operand = expression.operands.front();
  resolve_expression(operand, scope);
  coercer_.suggest_type(operand, {Type::kText});
  if (is_text_type(get_element_type(operand.get_type()))) {
    rewriter_.erase_range({operand.range.end, expression.range.end});  // An array needs its own collation.
  } else if (operand.type.is_strict() && !is_text_type(operand.get_type())) {
    cursor_.throw_error(expression.token_index, sqlstate::kDatatypeMismatch,
                        "collations are not supported by type " + describe_type(operand));
  }
  expression.type = operand.type;
  const bool is_default =
      equals_ignoring_case(unquote_token(cursor_.get_token(expression.range.end - 1)), "default");
  const bool is_c = equals_ignoring_case(unquote_token(cursor_.get_token(expression.range.end - 1)), "c");
  expression.collation = is_c         ? TextCollation::kExplicitC
                         : is_default ? TextCollation::kExplicitDefault
                                      : operand.collation;
  if (const LocaleCode code = find_locale_code(unquote_token(cursor_.get_token(expression.range.end - 1)))) {
    rewriter_.erase_range({operand.range.end, expression.range.end});  // make_comparable applies it.
    expression.collation = make_collation(code, /*is_explicit=*/true);
  }
}

// CAST keeps SQLite's meaning for BLOB, and for SQLite's values with its other type names.
bool Resolver::is_sqlite_cast(const Expression& cast) const {
  const Expression& operand = cast.operands.front();
  if (!cursor_.get_token(cast.token_index).is("CAST") || operand.range.end + 3 != cast.range.end)
    return false;
  const Token& name = cursor_.get_token(operand.range.end + 1);
  return name.is("BLOB") ||
         (name.is_any({"INTEGER", "REAL", "TEXT"}) && !operand.is_flexible && !operand.type.is_strict());
}

void Resolver::resolve_cast(Expression& expression, const Scope& scope) {
  Expression& operand = expression.operands.front();
  lower_domain_cast(expression, context_.schema, cursor_);
  const DeclaredType target = expression.type.declared;
  if (Expression& inner = skip_parentheses(operand); inner.kind == ExpressionKind::kArray)
    inner.type.declared = target;
  resolve_expression(operand, scope);
  if (operand.type.is_error) operand.type = {.declared = remove_modifiers(target)};
  if (is_sqlite_cast(expression)) {
    expression.type.declared = parse_declared_type(cursor_.get_token(operand.range.end + 1).text);
    if (operand.parameter_number != 0) coercer_.suggest_type(operand, expression.type.declared);
    expression.type.typing = Typing::kLoose;
    return;
  }
  if (operand.parameter_number != 0) coercer_.suggest_type(operand, target);
  const size_t identity = get_identity(operand, cursor_);
  expression.identity = operand.type.declared == target
                            ? identity
                            : absl::HashOf(identity, target.type, target.length, target.scale);
  if (target == DeclaredType{Type::kChar}) {
    coercer_.cast_to_unbounded_char(operand);
  } else {
    coercer_.cast_to(operand, target);
  }
  // Leaves the operand, and the parentheses of CAST.
  const uint32_t kept_count = cursor_.get_token(expression.token_index).is("CAST") ? 1 : 0;
  rewriter_.erase_range({expression.range.begin, operand.range.begin - kept_count});
  rewriter_.erase_range({operand.range.end, expression.range.end - kept_count});
  adopt_operand(expression);
  expression.type.modifier = TypeModifier::extract_from(target);
  // A JSON null becomes NULL.
  expression.type.is_not_null &= expression.identity == identity;
}

void Resolver::resolve_case(Expression& expression, const Scope& scope) {
  const bool is_simple = expression.kind == ExpressionKind::kSimpleCase;
  Expression& subject = expression.clauses.front();
  Expansion subject_size;
  uint32_t parameter_number = 0;
  if (is_simple) {
    subject_size = expansion_.measure_part([&] { resolve_expression(subject, scope); });
    parameter_number = get_untyped_parameter_number(subject);
    coercer_.suggest_type(subject, {Type::kText});
  }
  // The order of resolution decides the type of a parameter that occurs twice.
  auto clause = expression.clauses.begin() + (is_simple ? 1 : 0);
  for (Expression& result : expression.operands) {
    if (clause != expression.clauses.end()) {
      Expression& test = *clause++;
      if (is_simple) {
        resolve_expression(test, scope);
        coercer_.infer_in_pairs(std::array{&subject, &test});
      } else {
        resolve_condition(test, scope, "CASE/WHEN");
      }
    }
    resolve_expression(result, scope);
  }
  if (const std::vector<Expression*> clauses = get_pointers(expression.clauses);
      is_simple && !split_simple_case(clauses, subject_size.node_count)) {
    coercer_.unify_operands(clauses, expression.token_index);
    match_untyped_values(parameter_number, clauses);
    adapt_untyped_parameters(clauses, std::array{&subject});
  }
  std::vector<Expression*> results = get_pointers(expression.operands);
  // Among types that convert to each other, that of ELSE is preferred.
  const bool has_else = cursor_.get_token(results.back()->range.begin - 1).is("ELSE");
  if (has_else) std::ranges::rotate(results, results.end() - 1);
  const bool has_modifier = std::ranges::any_of(
      results, [](const Expression* result) { return result->type.modifier != TypeModifier(); });
  expression.type = coercer_.unify_values(results, "CASE");
  if (!has_else) expression.type.modifier = {};
  if (has_modifier && expression.type.modifier == TypeModifier() && has_constant_condition(expression)) {
    expression.type.modifier = kUndecidedModifier;
  }
  expression.type.is_not_null = false;
}

void Resolver::resolve_scalar_subquery(Expression& expression, const Scope& scope) {
  const std::vector<Expression*> fields = resolve_subquery_fields(*expression.query, scope);
  if (fields.size() != 1)
    cursor_.throw_error(expression.range.begin, sqlstate::kSyntaxError,
                        "subquery must return only one column");
  select_subquery_fields(*expression.query, fields, RowCount::kAtMostOne);
  expression.type = fields.front()->type;
  expression.type.is_not_null = false;
}

}  // namespace quorate::sql
