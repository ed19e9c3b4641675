// Resolves logical operators, comparisons and tests of membership.
#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/resolve/call_template.h"
#include "dialect/resolve/indexed_equality.h"
#include "dialect/resolve/resolver.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

bool is_row(const Expression& expression) {
  return skip_parentheses(expression).kind == ExpressionKind::kRow;
}

bool is_untyped_null(const Expression* expression) {
  return expression->is_flexible && expression->constant == Value();
}

}  // namespace

bool draws_value(const Expression& expression, const TokenCursor& cursor) {
  if (expression.kind == ExpressionKind::kFunction) {
    const std::string name = to_lower(unquote_token(cursor.get_token(expression.token_index)));
    if (name != "fail" && get_function_volatility(name) != Volatility::kNone) return true;
  }
  const auto is_drawing = [&](const Expression& child) { return draws_value(child, cursor); };
  return std::ranges::any_of(expression.operands, is_drawing) ||
         std::ranges::any_of(expression.clauses, is_drawing);
}

void Resolver::resolve_predicate(Expression& expression, const Scope& scope) {
  switch (expression.kind) {
    case ExpressionKind::kLogical:
      for (Expression& operand : expression.operands)
        resolve_condition(operand, scope, to_upper(cursor_.get_token(expression.token_index).text));
      return;
    case ExpressionKind::kComparison:
      return resolve_comparison(expression, scope);
    case ExpressionKind::kInQuery:
      return resolve_in_query(expression, scope);
    case ExpressionKind::kInArray:
      return resolve_in_array(expression, scope);
    case ExpressionKind::kExists: {
      const size_t earlier_effect_count = call_counts_.count_effects();
      resolve_query(*expression.query, scope, {.is_existence_test = true});
      if (call_counts_.count_effects() != earlier_effect_count)
        refuse_effect(expression.range.begin, "in EXISTS");
      // SQLite ignores DISTINCT in EXISTS, even before an OFFSET.
      if (expression.query->blocks.back().offset)
        rewriter_.wrap_range(expression.query->range, "SELECT 1 FROM (", ")");
      return;
    }
    case ExpressionKind::kNullTest:
      resolve_expressions(expression.operands, scope);
      if (const Expression& operand = expression.operands.front(); operand.get_type() == Type::kRecord) {
        const bool is_negated = cursor_.get_token(expression.range.end - 2).is("NOT") ||
                                cursor_.get_token(expression.token_index).is("NOTNULL");
        rewrite_call(expression, is_negated ? "quorate_record_has_no_null" : "quorate_record_has_no_value",
                     rewriter_);
      }
      return coercer_.refuse_untyped_parameter(expression.operands.front());
    default:
      resolve_expressions(expression.operands, scope);
      type_pattern(expression, scope);
  }
}

// Returns the fields of a row or of a subquery, or else `operand` itself.
std::vector<Expression*> Resolver::resolve_fields(Expression& operand, const Scope& scope) {
  Expression& inner = skip_parentheses(operand);
  if (inner.kind == ExpressionKind::kSubquery) return resolve_subquery_fields(*inner.query, scope);
  if (inner.kind != ExpressionKind::kRow) {
    resolve_expression(operand, scope);
    return {&operand};
  }
  resolve_row_fields(inner.operands, scope);
  return get_pointers(inner.operands);
}

// Types the flexible `fields` wherever PostgreSQL does not give them the common type of all.
void Resolver::infer_field_types(const Expression& comparison, std::span<Expression* const> fields) {
  const bool has_rows = std::ranges::any_of(comparison.operands, is_row);
  // IS DISTINCT FROM NULL is a null test.
  if (!has_rows && cursor_.get_token(comparison.token_index).is("IS") &&
      std::ranges::any_of(fields, is_untyped_null)) {
    for (const Expression* field : fields) coercer_.refuse_untyped_parameter(*field);
  }
  const bool is_list = fields.size() > 2 && cursor_.get_token(comparison.operands[1].range.end).is(",");
  if (is_list && !has_rows) {
    // Several items that read no column of this query block form an array.
    std::vector<Expression*> constants = {fields.front()};
    std::remove_copy_if(fields.begin() + 1, fields.end(), std::back_inserter(constants),
                        [](const Expression* field) { return field->reads_own_row; });
    if (constants.size() > 2 && has_strict_typing()) coercer_.convert_text_items(constants);
    if (constants.size() > 2) coercer_.convert_real_items(constants);
    if (constants.size() == fields.size()) return;
    if (constants.size() > 2) coercer_.infer_common_type(constants);
  }
  // Each other item is compared on its own, so all must give a parameter the same type.
  if (has_rows || is_list) coercer_.infer_consistent_parameter(fields);
  if (fields.size() > 2) coercer_.infer_in_pairs(fields);
}

// Compares the operands of `comparison`, and its subquery if it has one, field by field.
void Resolver::compare_rows(Expression& comparison, const Scope& scope) {
  std::vector<std::vector<Expression*>> rows;
  const bool has_rows = std::ranges::any_of(comparison.operands, is_row);
  const size_t earlier_node_count = expansion_.get_node_count();
  size_t first_node_count = 0;
  for (Expression& operand : comparison.operands) {
    const size_t earlier_reference_count = scope.progress.reference_count;
    if (!has_rows) resolve_expression(operand, scope);
    if (rows.empty()) first_node_count = expansion_.get_node_count() - earlier_node_count;
    operand.reads_own_row = scope.progress.reference_count != earlier_reference_count;
    rows.push_back(has_rows ? resolve_fields(operand, scope) : std::vector{&operand});
  }
  const size_t earlier_effect_count = call_counts_.effect_count;
  if (comparison.query != nullptr) rows.push_back(resolve_subquery_fields(*comparison.query, scope));
  if (call_counts_.effect_count != earlier_effect_count)
    refuse_effect(comparison.token_index, "in the subquery of IN");
  const size_t field_count = rows.front().size();
  if (std::ranges::any_of(rows, [&](const auto& row) { return row.size() != field_count; }))
    cursor_.throw_error(comparison.token_index, sqlstate::kSyntaxError,
                        "the compared rows have different numbers of columns");
  check_compared_calls(comparison, std::span(comparison.operands).subspan(1), scope);
  std::optional<size_t> array_index;
  for (size_t index = 0; index < field_count; ++index) {
    std::vector<Expression*> fields(rows.size());
    std::ranges::transform(rows, fields.begin(), [&](const auto& row) { return row[index]; });
    if (!has_rows && fields.front()->is_flexible &&
        split_comparison(comparison, fields, first_node_count, scope))
      return;
    const uint32_t parameter_number = get_untyped_parameter_number(*fields.front());
    infer_field_types(comparison, fields);
    std::string range = format_local_time_range(comparison);
    if (const Clause clause = scope.progress.clause;
        scope.block != nullptr && !has_rows &&
        (clause == Clause::kWhere || clause == Clause::kJoinCondition)) {
      const std::string equality =
          format_indexed_equality(comparison, *scope.block, context_.schema, cursor_, rewriter_);
      if (!equality.empty()) expansion_.add_copy({expansion_.get_node_count() - earlier_node_count});
      range += equality;
    }
    if (!range.empty()) rewriter_.wrap_range(comparison.range, "(", range + ")");
    if (has_rows) {
      if (!is_text_type(fields.front()->get_type()) && has_mixed_pairs(fields)) {
        cursor_.throw_unsupported(comparison.token_index, "comparing a field of a row in several types",
                                  "Cast that field of the first row.");
      }
      add_field_range(comparison, fields, index, expansion_.get_node_count() - earlier_node_count, scope);
      if (comparison.query == nullptr || array_index || !has_strict_typing()) {
        coercer_.unify_operands(fields, comparison.token_index);
      } else if (unify_with_integer_column(comparison, fields, scope)) {
        array_index = index;
      }
    } else if (split_comparison(comparison, fields, first_node_count, scope)) {
      return;
    } else if (unify_with_integer_column(comparison, fields, scope)) {
      if (comparison.query == nullptr) return select_listed_integers(std::span(fields).subspan(1));
      array_index = index;
    }
    compare_untyped_fields(comparison, fields, parameter_number);
  }
  for (size_t index = 0; has_rows && index < comparison.operands.size(); ++index) {
    const Expression& operand = skip_parentheses(comparison.operands[index]);
    if (operand.kind == ExpressionKind::kSubquery)
      select_subquery_fields(*operand.query, rows[index], RowCount::kAtMostOne);
  }
  if (array_index) return select_array_elements(*comparison.query, rows.back(), *array_index);
  if (comparison.query != nullptr) select_subquery_fields(*comparison.query, rows.back(), RowCount::kAny);
}

void Resolver::resolve_comparison(Expression& expression, const Scope& scope) {
  const size_t earlier_volatile_count = call_counts_.volatile_count;
  compare_rows(expression, scope);
  if (std::ranges::none_of(expression.operands, is_row)) compare_untyped_parameters(expression);
  // An index lookup would make the call once, instead of once for each row.
  if (call_counts_.volatile_count != earlier_volatile_count && draws_value(expression, cursor_))
    rewriter_.wrap_range(expression.range, "+(", ")");
}

void Resolver::resolve_in_query(Expression& expression, const Scope& scope) {
  if (!expression.query->range.is_empty()) return compare_rows(expression, scope);
  for (Expression* field : resolve_fields(expression.operands.front(), scope))
    coercer_.expose_to_sqlite(*field, RequiredDigits::kAllInText);
  Scope table_scope{.parent = &scope};
  resolve_tables(expression.query->blocks.front(), table_scope);
  for (const ResolvedColumn& column : table_scope.sources.front().columns) {
    if (column.access) context_.accesses.push_back(*column.access);
  }
}

void Resolver::resolve_in_array(Expression& expression, const Scope& scope) {
  Expression& left = expression.operands[0];
  Expression& array = expression.operands[1];
  resolve_expression(left, scope);
  const Expression& constructor = array.kind == ExpressionKind::kCast ? array.operands.front() : array;
  if (constructor.kind == ExpressionKind::kArray && constructor.query == nullptr)
    return resolve_array_constructor(expression, scope);
  const size_t earlier_call_count = scope.progress.aggregate_count + scope.progress.window_call_count;
  const size_t earlier_reference_count = scope.progress.reference_count;
  resolve_expression(array, scope);
  const bool searches_own_array = (left.constant || left.parameter_number != 0) &&
                                  scope.progress.reference_count != earlier_reference_count &&
                                  get_element_type(array.get_type()) != Type::kUnknown &&
                                  (left.is_flexible || left.get_type() == get_element_type(array.get_type()));
  // The subquery below serves an index, but cannot be in a constraint, or contain an aggregate of this query.
  // It would also fill a temporary table from each row's array.
  if (searches_own_array ||
      scope.progress.aggregate_count + scope.progress.window_call_count != earlier_call_count ||
      (coercer_.is_definition() && scope.parent == nullptr && !is_stored_)) {
    const bool is_all = !cursor_.get_token(expression.token_index).is("=");
    restart_translation(
        cursor_, {{expression.range, format_quantified_call(cursor_.get_text(left.range), is_all ? "<>" : "=",
                                                            is_all, cursor_.get_text(array.range))}});
  }
  // CHAR has no array type, so its elements arrive as text.
  const bool takes_left_type = array.is_flexible && left.get_type() == Type::kChar;
  if (get_element_type(left.get_type()) != Type::kUnknown)
    cursor_.throw_unsupported(left.range.begin, "an array of several dimensions");
  if (array.is_flexible) {
    if (!left.is_flexible && left.get_type() == Type::kUnknown) {
      cursor_.throw_error(array.range.begin, sqlstate::kIndeterminateDatatype,
                          "could not determine the type of the array",
                          "Cast it, for example with ::text[] or ::bigint[].");
    }
    const Type array_type = is_text_type(left.get_type()) ? Type::kUnknown : get_array_type(left.get_type());
    coercer_.suggest_type(array, {array_type != Type::kUnknown ? array_type : Type::kTextArray});
  }
  const Type element_type = get_element_type(array.get_type());
  if (element_type == Type::kUnknown)
    cursor_.throw_error(array.range.begin, sqlstate::kWrongObjectType,
                        "ANY and ALL require an array or a subquery");
  Expression& element = make_placeholder({}, "value");
  coercer_.cast_to(element, {takes_left_type ? left.get_type() : element_type});
  element.type.typing = context_.typing;
  const bool has_integer_arrays = unify_with_integer_column(expression, std::array{&left, &element}, scope);
  if (has_integer_arrays) rewriter_.wrap_range(element.range, "", " AS elements");
  // A NULL array compares as one NULL element. The inner SELECT keeps json_each's columns out of its scope.
  rewriter_.wrap_range(array.range,
                       fmt::format("SELECT {} FROM (SELECT coalesce(", rewriter_.render_range(element.range)),
                       ", '[null]') AS elements), json_each(elements)");
  if (has_integer_arrays) rewriter_.wrap_range(array.range, "SELECT value FROM (", "), json_each(elements)");
}

void Resolver::resolve_array_constructor(Expression& expression, const Scope& scope) {
  Expression& array = expression.operands[1];
  const bool has_cast = array.kind == ExpressionKind::kCast;
  Expression& constructor = has_cast ? array.operands.front() : array;
  for (Expression& element : constructor.operands) {
    const size_t earlier_reference_count = scope.progress.reference_count;
    resolve_expression(element, scope);
    element.reads_own_row = scope.progress.reference_count != earlier_reference_count;
    if (get_element_type(element.get_type()) != Type::kUnknown)
      cursor_.throw_unsupported(element.range.begin, "an array of several dimensions");
  }
  check_compared_calls(expression, constructor.operands, scope);
  std::vector<Expression*> operands = get_pointers(constructor.operands);
  // Only between CHAR and other text does the comparison depend on the type of the array.
  const auto char_count = std::ranges::count(operands, Type::kChar, &Expression::get_type);
  const bool has_mixed_text = char_count != 0 && char_count != std::ssize(operands) && has_strict_typing();
  Expression& left = expression.operands.front();
  const uint32_t parameter_number = get_untyped_parameter_number(left);
  // As in an IN list, the parameters get no type from an untyped value.
  const bool stays_untyped =
      has_strict_typing() && !left.is_flexible && left.type.is_untyped() &&
      std::ranges::any_of(operands, [&](const Expression* item) { return is_untyped_parameter(*item); });
  if (!has_cast && !stays_untyped &&
      (has_mixed_text || std::ranges::any_of(operands, &Expression::is_flexible) ||
       std::ranges::count(operands, Type::kFloat4, &Expression::get_type) != 0))
    coercer_.unify_values(operands, "ARRAY");
  for (Expression* element : operands) {
    const DeclaredType& type = array.type.declared;
    if (has_cast) coercer_.cast_to(*element, {get_element_type(type.type), type.length, type.scale});
  }
  operands.insert(operands.begin(), &left);
  if (unify_with_integer_column(expression, operands, scope))
    select_listed_integers(std::span(operands).subspan(1));
  match_untyped_values(parameter_number, operands);
  if (has_strict_typing()) list_both_readings(left, constructor.operands);
  rewriter_.erase_range({array.range.begin, constructor.range.begin + 2});
  rewriter_.erase_range({constructor.range.end - 1, array.range.end});
}

}  // namespace quorate::sql
