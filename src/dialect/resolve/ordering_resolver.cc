// Resolves ORDER BY, GROUP BY, windows and LIMIT.
#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/grouping.h"
#include "dialect/resolve/resolver.h"
#include "dialect/syntax/table_names.h"
#include "dialect/types/conversion.h"
#include "dialect/types/datetime.h"
#include "dialect/types/interval.h"

namespace quorate::sql {
namespace {

// Whether `condition` is true only if the expression of `identity` is not NULL.
bool rejects_null(Expression& condition, size_t identity, const TokenCursor& cursor) {
  Expression& test = skip_parentheses(condition);
  const Token& symbol = cursor.get_token(test.token_index);
  const auto is_subject = [&](Expression& operand) { return get_identity(operand, cursor) == identity; };
  switch (test.kind) {
    case ExpressionKind::kLogical:
      return symbol.is("AND") && std::ranges::any_of(test.operands, [&](Expression& operand) {
               return rejects_null(operand, identity, cursor);
             });
    case ExpressionKind::kNullTest:
      return symbol.is("IS") && cursor.get_token(test.token_index + 1).is("NOT") &&
             is_subject(test.operands.front());
    case ExpressionKind::kComparison:
      if (symbol.is_any({"IN", "BETWEEN"})) return is_subject(test.operands.front());
      return symbol.kind == TokenKind::kOperator && std::ranges::any_of(test.operands, is_subject);
    default:
      return false;
  }
}

const Window* find_base_window(const Window& window, const Scope& scope) {
  if (window.base_name.empty() || scope.block == nullptr) return nullptr;
  const Window* base = find_by_name(scope.block->windows, window.base_name);
  if (base == nullptr || (!window.name.empty() && base >= &window))
    throw SqlException(sqlstate::kUndefinedObject,
                       fmt::format("window {} does not exist", quote_for_message(window.base_name)));
  return base;
}

// SQLite takes only a constant, and a function's parameter is a column of an enclosing query.
void check_frame_offset(Expression& offset, const Scope& scope, const TokenCursor& cursor) {
  if (offset.kind == ExpressionKind::kColumn && scope.parent != nullptr &&
      scope.parent->find_column("", unquote_token(cursor.get_token(offset.token_index))).column != nullptr)
    cursor.throw_unsupported(offset.range.begin,
                             "a function's parameter or an outer column as the offset of a frame");
  for (Expression* child : list_children(offset)) check_frame_offset(*child, scope, cursor);
}

}  // namespace

// PostgreSQL sorts NULL above all values, and SQLite below. An index serves NULLS LAST for only one column,
// so it is left out where it has no effect. See also ordered_scan.h.
void Resolver::order_nulls(const OrderingTerm& term, bool is_not_null) {
  if (!term.has_null_order && !is_not_null)
    rewriter_.wrap_range(term.range, "", term.is_descending ? " NULLS FIRST" : " NULLS LAST");
}

// Returns the index of the result column whose position or name `term` is, if any.
std::optional<size_t> Resolver::find_output(const Expression& term,
                                            const std::vector<OutputColumn>& outputs) {
  const Expression& inner = skip_parentheses(term);
  if (inner.kind == ExpressionKind::kLiteral) {
    size_t position = 0;
    if (!parse_number(cursor_.get_token(inner.token_index).text, position))
      cursor_.throw_error(inner.range.begin, sqlstate::kSyntaxError,
                          "non-integer constant in ORDER BY or GROUP BY");
    if (position == 0 || position > outputs.size() || inner.range.begin != inner.token_index) {
      cursor_.throw_error(
          inner.range.begin, sqlstate::kInvalidColumnReference,
          fmt::format("position {} is not in the select list", cursor_.get_text(inner.range)));
    }
    return position - 1;
  }
  // PostgreSQL folds the signs of -(-1) into the literal.
  const Expression* operand = &inner;
  while (operand->operands.size() == 1 && cursor_.get_token(operand->token_index).is("-"))
    operand = &skip_parentheses(operand->operands.front());
  if (operand->kind == ExpressionKind::kLiteral)
    cursor_.throw_unsupported(inner.range.begin, "a negated constant in ORDER BY or GROUP BY");
  if (inner.kind != ExpressionKind::kColumn || !get_qualifier(inner).empty()) return std::nullopt;
  const std::string name = get_name(inner);
  std::optional<size_t> found;
  for (size_t index = 0; index < outputs.size(); ++index) {
    if (!equals_ignoring_case(outputs[index].name, name)) continue;
    if (found && get_identity(*outputs[*found].expression, cursor_) !=
                     get_identity(*outputs[index].expression, cursor_)) {
      cursor_.throw_error(inner.range.begin, sqlstate::kAmbiguousColumn,
                          fmt::format("result column {} is ambiguous", quote_for_message(name)));
    }
    found = index;
  }
  return found;
}

Expression& Resolver::refer_to_output(Expression& term, const std::vector<OutputColumn>& outputs,
                                      size_t index) {
  Expression& value = *outputs[index].expression;
  coercer_.suggest_type(value, {Type::kText});
  expansion_.add_copy(outputs[index].expansion);
  rewriter_.replace_range(term.range, std::to_string(index + 1));
  term.type = value.type;
  coercer_.make_comparable(term);
  return value;
}

// Resolves a term of ORDER BY or GROUP BY. Returns the result column that it refers to, or else the term.
Expression& Resolver::resolve_key(Expression& term, const Scope& scope) {
  const Expression& inner = skip_parentheses(term);
  // GROUP BY prefers an input column to a result column of the same name, and ORDER BY the reverse.
  const bool is_input_column = scope.progress.clause == Clause::kGroupBy &&
                               inner.kind == ExpressionKind::kColumn &&
                               find_source_column(scope.sources, "", get_name(inner)).column != nullptr;
  if (const std::optional<size_t> index = is_input_column ? std::nullopt : find_output(term, scope.outputs)) {
    scope.progress.has_eager_effect |= scope.outputs[*index].has_effect;
    return refer_to_output(term, scope.outputs, *index);
  }
  const size_t earlier_volatile_count = call_counts_.volatile_count;
  resolve_expression(term, scope);
  // A key that repeats a result column must have that column's value.
  for (size_t index = 0;
       call_counts_.volatile_count != earlier_volatile_count && index < scope.outputs.size(); ++index) {
    if (get_identity(*scope.outputs[index].expression, cursor_) != get_identity(term, cursor_)) continue;
    rewriter_.overwrite_range(term.range, "");
    return refer_to_output(term, scope.outputs, index);
  }
  // SQLite would take the translation of 1::int for a position.
  const auto prevents_position = [](const Token& token, const Token&) {
    return token.kind != TokenKind::kNumber && !token.is_any({"+", "-", "(", ")"});
  };
  if (!has_token(rewriter_.render_range(term.range), prevents_position))
    rewriter_.wrap_range(term.range, "ifnull(", ", 0)");
  coercer_.make_comparable(term);
  return term;
}

void Resolver::resolve_aggregate_ordering(Expression& call, const Scope& scope) {
  for (OrderingTerm& term : call.ordering_terms) {
    if (call.window != nullptr)
      cursor_.throw_unsupported(term.range.begin, "ORDER BY inside a window function's call");
    resolve_expression(term.expression, scope);
    const auto is_key = [&](Expression& argument) {
      return get_identity(argument, cursor_) == get_identity(term.expression, cursor_);
    };
    if (call.is_distinct && std::ranges::none_of(call.operands, is_key))
      cursor_.throw_error(term.range.begin, sqlstate::kInvalidColumnReference,
                          "in an aggregate with DISTINCT, ORDER BY expressions must appear in argument list");
    coercer_.make_comparable(term.expression);
    order_nulls(term, term.expression.type.is_not_null);
  }
}

std::vector<Expression*> Resolver::resolve_ordering(QueryBlock& block, const Scope& scope) {
  std::vector<Expression*> keys;
  for (OrderingTerm& term : block.ordering_terms) {
    Expression& key = resolve_key(term.expression, scope);
    keys.push_back(&key);
    const size_t identity = get_identity(key, cursor_);
    const auto is_key = [&](const OutputColumn& output) {
      return get_identity(*output.expression, cursor_) == identity;
    };
    if (block.is_distinct && context_.typing == Typing::kStrict &&
        std::ranges::none_of(scope.outputs, is_key)) {
      cursor_.throw_error(term.range.begin, sqlstate::kInvalidColumnReference,
                          "for SELECT DISTINCT, ORDER BY expressions must appear in the select list");
    }
    const auto rejects_null_key = [&](Expression& condition) {
      return rejects_null(condition, identity, cursor_);
    };
    term.is_nullable = !key.type.is_not_null && std::ranges::none_of(block.conditions, rejects_null_key);
    if (key.kind == ExpressionKind::kColumn) term.column_identity = identity;
    order_nulls(term, !term.is_nullable);
  }
  return keys;
}

// The ORDER BY of a set operation or of VALUES sees only the result columns.
void Resolver::resolve_result_ordering(QueryBlock& block, const QueryResult& result) {
  if (block.ordering_terms.empty()) return;
  std::vector<OutputColumn> outputs;
  for (const ResolvedColumn& column : result.columns) {
    outputs.push_back(
        {.name = column.name, .expression = &make_placeholder({}, ""), .expansion = column.expansion});
    outputs.back().expression->identity = column.get_identity();
  }
  for (OrderingTerm& term : block.ordering_terms) {
    const std::optional<size_t> index = find_output(term.expression, outputs);
    if (!index) {
      cursor_.throw_unsupported(term.range.begin,
                                "ordering a set operation or VALUES by other than its result columns",
                                "Move it into a FROM clause.");
    }
    // The values get the collation. With one on the term, SQLite applies the last block's DISTINCT to all
    // rows.
    share_collation(result.values[*index]);
    for (Expression* value : result.values[*index]) coercer_.make_comparable(*value);
    refer_to_output(term.expression, outputs, *index);
    order_nulls(term, result.columns[*index].type.is_not_null);
  }
}

void Resolver::resolve_window(Window& window, const Scope& scope) {
  const Window* base = find_base_window(window, scope);
  window.node_count = expansion_
                          .measure_part([&] {
                            if (base != nullptr) expansion_.add_copy({base->node_count});
                            resolve_expressions(window.partition_terms, scope);
                            for (OrderingTerm& term : window.ordering_terms)
                              resolve_expression(term.expression, scope);
                            resolve_frame_offsets(window, scope);
                          })
                          .node_count;
  for (Expression& term : window.partition_terms) coercer_.make_comparable(term);
  for (OrderingTerm& term : window.ordering_terms) {
    coercer_.make_comparable(term.expression);
    order_nulls(term, term.expression.type.is_not_null);
  }
}

void Resolver::resolve_frame_offsets(Window& window, const Scope& scope) {
  std::vector<Expression>& offsets = window.frame_offsets;
  for (Expression& offset : offsets) check_frame_offset(offset, scope, cursor_);
  resolve_expressions(offsets, {});
  DeclaredType offset_type{Type::kInt8};
  if (window.has_range_frame && !offsets.empty()) {
    const Window* ordered = &window;
    while (ordered != nullptr && ordered->ordering_terms.empty()) ordered = find_base_window(*ordered, scope);
    if (ordered == nullptr || ordered->ordering_terms.size() != 1) {
      cursor_.throw_error(offsets.front().range.begin, sqlstate::kWindowingError,
                          "RANGE with an offset requires exactly one ORDER BY column");
    }
    const Expression& key = ordered->ordering_terms.front().expression;
    if (key.get_type() == Type::kNumeric && ordered == &window) return scale_numeric_range(window);
    if ((is_datetime_type(key.get_type()) || key.get_type() == Type::kInterval) && ordered == &window)
      return scale_time_range(window);
    if (key.type.is_untyped() || is_float_type(key.get_type())) {
      offset_type = {Type::kFloat8};
    } else if (!is_integer_type(key.get_type())) {
      cursor_.throw_unsupported(offsets.front().range.begin,
                                "RANGE with an offset for type " + describe_type(key));
    }
  }
  for (Expression& offset : offsets)
    coercer_.convert_to(offset, offset_type,
                        window.has_range_frame ? CastContext::kImplicit : CastContext::kAssignment);
}

// SQLite adds a RANGE offset in floating point, so the key and the offsets become integers of a small unit.
void Resolver::scale_numeric_range(Window& window) {
  constexpr int kUnitScale = 6;
  Expression& key = window.ordering_terms.front().expression;
  int scale = key.type.declared.length >= 0 ? key.type.declared.scale : kUnitScale;
  for (Expression& offset : window.frame_offsets) {
    coercer_.convert_to(offset, {Type::kNumeric}, CastContext::kImplicit);
    if (!offset.constant || *offset.constant == Value())
      cursor_.throw_unsupported(offset.range.begin, "a NUMERIC offset of RANGE that is not a literal");
    scale = std::max(scale, offset.type.declared.scale);
  }
  coercer_.wrap_value(key, "quorate_numeric_units(", fmt::format(", {})", scale), {{Type::kInt8}});
  for (Expression& offset : window.frame_offsets) {
    offset.constant = fmt::format("{}e{}", std::get<std::string>(*offset.constant), scale);
    coercer_.cast_to(offset, {Type::kInt8});
  }
}

// The key and the offsets become microseconds, which is exact unless the length of an offset depends on the
// key.
void Resolver::scale_time_range(Window& window) {
  Expression& key = window.ordering_terms.front().expression;
  const Type type = key.get_type();
  for (Expression& offset : window.frame_offsets) {
    coercer_.convert_to(offset, {Type::kInterval}, CastContext::kImplicit);
    if (!offset.constant || *offset.constant == Value())
      cursor_.throw_unsupported(offset.range.begin, "an interval offset of RANGE that is not a literal");
    const Interval interval = parse_interval(std::get<std::string>(*offset.constant));
    if (type != Type::kInterval &&
        (interval.month_count != 0 ||
         (interval.day_count != 0 && type == Type::kTimestampTz && !coercer_.runs_in_utc())))
      cursor_.throw_unsupported(
          offset.range.begin, "an offset of RANGE with months, or with days in a time zone other than UTC,");
    rewriter_.overwrite_range(
        offset.range, std::to_string(Interval::make_checked(0, 0, interval.get_span_us()).duration_us));
  }
  coercer_.wrap_value(key, "quorate_microseconds(", fmt::format(", {})", get_type_oid(type)),
                      {{Type::kInt8}});
}

// SQLite takes a negative count for none, and refuses NULL. PostgreSQL does the reverse.
void Resolver::resolve_limits(QueryBlock& block, const Scope& scope) {
  for (std::optional<Expression>* count : {&block.offset, &block.limit}) {
    if (!*count) continue;
    const size_t earlier_effect_count = call_counts_.effect_count;
    resolve_expression(**count, scope);
    if (call_counts_.effect_count != earlier_effect_count)
      refuse_effect((*count)->range.begin, "in LIMIT or OFFSET");
    coercer_.assign_to(**count, {Type::kInt8});
    const bool is_limit = count == &block.limit;
    if (const std::optional<int64_t> constant = get_integer_constant(**count); !constant) {
      coercer_.wrap_value(**count, is_limit ? "quorate_limit(" : "quorate_offset(", ")", {{Type::kInt8}});
    } else if (*constant < 0 && context_.typing == Typing::kStrict) {
      throw_negative_row_count(is_limit);
    }
  }
}

}  // namespace quorate::sql
