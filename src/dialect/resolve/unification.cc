// Gives alternative values, and the operands of a comparison, one type.
#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/functions/collations.h"
#include "dialect/functions/locale_collations.h"
#include "dialect/resolve/coercer.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

using enum Type;
using Values = std::span<Expression* const>;

struct CommonType {
  DeclaredType type{kText};
  bool is_dynamic = false;               // The values keep their types, and SQLite's rules apply.
  const Expression* mismatch = nullptr;  // A value that has no type in common with those before it.
};

bool is_null_constant(const Expression* value) {
  return value->constant && std::holds_alternative<Null>(*value->constant);
}

bool has_stored_form(const Expression* value) {
  return value->type.is_stored_form;
}

bool may_be_rounded_numeric(const Expression* value) {
  return value->type.is_untyped() && value->type.is_inexact;
}

bool is_error(const Expression* value) {
  return value->type.is_error;
}

bool is_valid_input(const Expression& expression, Type type) {
  if (!expression.is_flexible || !expression.constant) return true;
  try {
    Value value = *expression.constant;
    convert_value(value, type);
    return true;
  } catch (const SqlException&) {
    return false;
  }
}

CommonType choose_common_type(Values values) {
  CommonType common;
  std::optional<Type> type;
  bool is_loose = false;
  for (const Expression* value : values) {
    if (value->is_flexible) continue;
    is_loose |= !value->type.is_strict();
    common.is_dynamic |= value->type.is_untyped();
    if (value->get_type() == kUnknown || common.mismatch != nullptr) continue;
    const Type next = get_signature_type(value->type.declared);
    if (const std::optional<Type> merged = find_common_type(type.value_or(next), next)) {
      type = merged;
    } else {
      common.mismatch = value;
    }
  }
  common.type = choose_declared_type(type.value_or(common.is_dynamic ? kUnknown : kText), values);
  const auto is_valid = [&](const Expression* value) { return is_valid_input(*value, common.type.type); };
  common.is_dynamic |= is_loose && (common.mismatch != nullptr || !std::ranges::all_of(values, is_valid));
  return common;
}

// A CHAR is compared with VARCHAR as CHAR, which ignores trailing spaces, and with TEXT as TEXT.
Type choose_text_comparison(Values operands) {
  const auto has_type = [&](Type type) {
    return std::ranges::any_of(
        operands, [&](const Expression* value) { return !value->is_flexible && value->get_type() == type; });
  };
  return has_type(kChar) && !has_type(kText) ? kChar : kText;
}

// Whether `operand` is a column, a parameter or a literal of the statement's text, with any casts.
bool is_plain_operand(const Expression& operand, const TokenCursor& cursor) {
  using enum ExpressionKind;
  if (operand.kind == kCast || operand.kind == kParentheses)
    return is_plain_operand(operand.operands.front(), cursor);
  return operand.range.end <= cursor.get_token_count() &&
         (operand.kind == kColumn || operand.kind == kParameter || operand.kind == kLiteral);
}

// Whether `operands` has a DATE column and no other column, so that converting the others keeps all indexes.
bool compares_date_column(Values operands) {
  const auto is_column = [](const Expression* operand) {
    return skip_parentheses(*operand).kind == ExpressionKind::kColumn;
  };
  return std::ranges::any_of(operands, is_column) &&
         std::ranges::all_of(operands, [&](const Expression* operand) {
           return operand->type.typing == Typing::kStrict &&
                  (!is_column(operand) || operand->get_type() == kDate);
         });
}

bool may_be_text(const Expression* value) {
  return !value->is_flexible && (value->type.is_untyped() || is_text_type(value->get_type()));
}

// SQLite compares a column of numbers with text by the column's affinity, which the stored declarations of
// floats and exact NUMERICs lack, as does a translated subquery. A CAST has it. It would hide a float's
// index, so that gets one only in a definition that was written for SQLite.
std::vector<Expression*> list_columns_without_affinity(Values operands) {
  std::vector<Expression*> columns;
  if (std::ranges::none_of(operands, may_be_text)) return columns;
  std::ranges::copy_if(operands, std::back_inserter(columns), [&](const Expression* value) {
    const Expression& operand = skip_parentheses(*value);
    if (!is_number_type(value->get_type()) ||
        (has_stored_form(value) && value->type.typing != Typing::kLoose))
      return false;
    if (operand.kind == ExpressionKind::kColumn) {
      // The fields of a trigger's NEW and OLD have none in SQLite either.
      return !operand.is_row_field && (is_float_type(value->get_type()) || !has_stored_form(value));
    }
    if (operand.kind != ExpressionKind::kSubquery || operand.query->blocks.back().items.empty()) return false;
    const std::optional<Expression>& result = operand.query->blocks.back().items.front().expression;
    return !result || (result->kind == ExpressionKind::kColumn && !result->is_row_field);
  });
  return columns;
}

// Whether a comparison under SQLite's rules would round an exact NUMERIC together with text or a typed
// number. `columns` is the result of list_columns_without_affinity.
bool needs_exact_comparison(Values operands, Values columns, const TokenCursor& cursor) {
  const Expression* first = operands.front();
  const Values others = operands.subspan(1);
  const auto is_untyped = [](const Expression* value) {
    return !value->is_flexible && value->type.is_untyped();
  };
  const auto exact_column = std::ranges::find_if_not(columns, has_stored_form);
  if (!has_stored_form(first)) {
    return exact_column != columns.end() ||
           (first->type.is_strict() && others.size() > 1 && !std::ranges::all_of(others, is_untyped));
  }
  if (exact_column == columns.end() || !may_be_text(first)) return false;
  // The items of an IN list have no affinity, so text equals none of them.
  const uint32_t item_index = others.front()->range.begin;
  if (item_index >= 2 && item_index < cursor.get_token_count() && cursor.get_token(item_index - 2).is("IN"))
    return false;
  return (*exact_column)->type.is_strict() || columns.size() == others.size();
}

// The type with its modifiers, if all values but NULLs have the same.
std::optional<DeclaredType> find_identical_type(Values values) {
  std::optional<DeclaredType> type;
  for (const Expression* value : values) {
    if (is_null_constant(value)) continue;
    if (value->is_flexible || (type && *type != value->type.declared)) return std::nullopt;
    type = value->type.declared;
  }
  return type;
}

TypeModifier find_common_modifier(Values values, Type type) {
  if (values.empty()) return {};
  const auto is_undecided = [](const Expression* value) {
    return value->type.modifier == kUndecidedModifier;
  };
  if (std::ranges::any_of(values, is_undecided)) return kUndecidedModifier;
  const auto matches_first = [&](const Expression* value) {
    return value->get_type() == type && value->type.modifier == values.front()->type.modifier;
  };
  return std::ranges::all_of(values, matches_first) ? values.front()->type.modifier : TypeModifier();
}

// PostgreSQL creates a table from the planned query, whose COALESCE has lost the arguments that cannot be
// its result.
TypeModifier find_coalesce_modifier(Values arguments, Type type) {
  std::vector<Expression*> values;
  for (Expression* argument : arguments) {
    if (is_null_constant(argument)) continue;
    values.push_back(argument);
    if (argument->constant) break;
  }
  const TypeModifier modifier = find_common_modifier(values, type);
  if (modifier != TypeModifier()) return modifier;
  // Looks for a modifier that the arguments would have in common after further folding.
  std::optional<TypeModifier> remaining_modifier;
  for (const Expression* value : values) {
    const TypeModifier next = value->get_type() == type ? value->type.modifier : TypeModifier();
    const bool is_common = next != TypeModifier() && remaining_modifier.value_or(next) == next;
    if (is_common && value->folding != Folding::kNone) return kUndecidedModifier;
    if (value->folding == Folding::kAnyValue) continue;
    if (!is_common) return {};
    remaining_modifier = next;
  }
  return remaining_modifier ? kUndecidedModifier : TypeModifier();
}

// The scale with which the stored forms of all NUMERIC values but NULLs are shown, if there is one.
std::optional<int32_t> find_stored_scale(Values values) {
  std::optional<int32_t> scale;
  for (const Expression* value : values) {
    if (is_null_constant(value)) continue;
    const int32_t next = std::max(value->type.declared.scale, 0);
    if (!has_stored_form(value) || scale.value_or(next) != next) return std::nullopt;
    scale = next;
  }
  return scale;
}

}  // namespace

DeclaredType choose_declared_type(Type signature_type, Values values) {
  if (signature_type != kInt4) return {signature_type};
  const auto is_wide = [](const Expression* value) { return value->get_type() == kInt8 && !value->constant; };
  const bool is_narrow =
      std::ranges::count(values, kInt4, &Expression::get_type) != 0 && std::ranges::none_of(values, is_wide);
  return is_narrow ? DeclaredType{kInt4} : kIntegerType;
}

bool may_be_inexact_integer(const Expression* operand) {
  if (!operand->constant) return operand->parameter_number == 0;
  const auto* real = std::get_if<double>(&*operand->constant);
  return real != nullptr && is_inexact_integer(*real);
}

// A flexible value still takes the `type` of the typed ones, if it can.
void Coercer::expose_all(Values values, const DeclaredType& type, RequiredDigits digits) {
  for (Expression* value : values) {
    if (is_valid_input(*value, type.type)) suggest_type(*value, type);
    expose_to_sqlite(*value, digits);
  }
}

ValueType Coercer::unify_values(Values values, std::string_view construct) {
  if (values.size() == 1 && !values.front()->is_flexible) return values.front()->type;
  const Type type = choose_common_type(values).type.type;
  const TypeModifier modifier =
      construct == "COALESCE" ? find_coalesce_modifier(values, type) : find_common_modifier(values, type);
  ValueType result = convert_to_common_type(values, construct);
  result.modifier = modifier;
  for (const Expression* value : values)
    result.collation = std::max({result.collation, value->collation, value->type.collation});
  // The rows of VALUES are unified again with the other operands of a set operation.
  for (Expression* value : values) value->type.modifier = modifier;
  return result;
}

// An error gives no value, so it takes the type of the other values. Returns nothing if `values` has no
// error, or if the result is untyped.
std::optional<ValueType> Coercer::unify_with_errors(Values values, std::string_view construct) {
  const auto error = std::ranges::find_if(values, is_error);
  if (error == values.end()) return std::nullopt;
  std::vector<Expression*> results;
  std::ranges::remove_copy_if(values, std::back_inserter(results), is_error);
  const bool is_flexible = std::ranges::all_of(results, &Expression::is_flexible);
  if (is_flexible && std::ranges::all_of(results, is_null_constant)) return (*error)->type;
  if (is_flexible && results.front()->type.typing != Typing::kStrict) return std::nullopt;
  ValueType type = convert_to_common_type(results, construct);
  type.is_not_null = false;
  for (Expression* value : values) {
    if (is_error(value)) value->type = type;
  }
  return type;
}

ValueType Coercer::convert_to_common_type(Values values, std::string_view construct) {
  if (const std::optional<ValueType> type = unify_with_errors(values, construct)) return *type;
  CommonType common = choose_common_type(values);
  if (common.is_dynamic) {
    const bool is_number = std::ranges::all_of(values, is_number_type, &Expression::get_type);
    expose_all(values, common.type, RequiredDigits::kAllInCast);
    return {{is_number ? kFloat8 : kUnknown},
            true,
            Typing::kDynamic,
            std::ranges::any_of(values, may_be_rounded_numeric)};
  }
  // A "char" converts to text, but is of another category.
  if (const auto single = std::ranges::find(values, kSingleChar, &Expression::get_type);
      single != values.end() && common.type.type != kSingleChar)
    common.mismatch = *single;
  // So does a time to an interval.
  if (const auto time = std::ranges::find(values, kTime, &Expression::get_type);
      time != values.end() && common.type.type == kInterval)
    common.mismatch = *time;
  if (common.mismatch != nullptr) {
    cursor_.throw_error(
        common.mismatch->range.begin, sqlstate::kDatatypeMismatch,
        fmt::format("{} types {} and {} cannot be matched", construct,
                    format_type_name({get_signature_type(common.type)}), describe_type(*common.mismatch)));
  }
  if (common.type.type == kChar && !find_identical_type(values)) return unify_padded_values(values);
  ValueType result{.declared = common.type, .is_not_null = true};
  if (const std::optional<DeclaredType> identical = find_identical_type(values);
      identical && identical->type != kNumeric) {
    result.declared.length = identical->length;
    result.declared.scale = identical->scale;
  }
  for (Expression* value : values) {
    convert_to(*value, result.declared, CastContext::kImplicit);
    result.typing = std::max(result.typing, value->type.typing);
    result.is_inexact |= value->type.is_inexact;
    result.is_not_null &= value->type.is_not_null;
  }
  if (common.type.type != kNumeric) return result;
  if (const std::optional<int32_t> scale = find_stored_scale(values)) {
    result.declared.scale = *scale;
  } else {
    for (Expression* value : values) widen_numeric(*value);
    result.is_stored_form = false;
  }
  return result;
}

ValueType Coercer::unify_padded_values(Values values) {
  ValueType result{.declared = kPaddedCharType};
  for (Expression* value : values) {
    restore_padding(*value);
    suggest_type(*value, {kText});
    result.typing = std::max(result.typing, value->type.typing);
    value->type.declared = kPaddedCharType;
  }
  return result;
}

void Coercer::unify_dynamic_operands(Values operands, const DeclaredType& type) {
  const std::vector<Expression*> columns = list_columns_without_affinity(operands);
  // An exact NUMERIC would differ from its own rounded copy.
  if (needs_exact_comparison(operands, columns, cursor_) &&
      std::ranges::none_of(operands, may_be_rounded_numeric)) {
    for (Expression* operand : operands) {
      if (is_valid_input(*operand, type.type)) suggest_type(*operand, type);
      wrap_value(*operand, "quorate_untyped_key(", ")", {{kNumeric}, false});
      make_comparable(*operand);
    }
    return;
  }
  expose_all(operands, type, RequiredDigits::kAllInText);
  for (Expression* column : columns) wrap_value(*column, "CAST(", " AS NUMERIC)", column->type);
}

void Coercer::widen_real_comparison(Values operands) {
  const auto is_other_number = [](const Expression* operand) {
    return !operand->is_flexible && is_number_type(operand->get_type()) && operand->get_type() != kFloat4;
  };
  if (std::ranges::none_of(operands, is_other_number)) return;
  for (Expression* operand : operands) {
    if (operand->get_type() == kFloat4) convert_to(*operand, {kFloat8}, CastContext::kImplicit);
  }
}

void Coercer::convert_real_items(Values operands) {
  const CommonType common = choose_common_type(operands);
  if (common.is_dynamic || common.mismatch != nullptr || common.type.type != kFloat4) return;
  for (Expression* item : operands.subspan(1)) convert_to(*item, common.type, CastContext::kImplicit);
}

void Coercer::unify_operands(Values operands, uint32_t token_index) {
  widen_real_comparison(operands);
  CommonType common = choose_common_type(operands);
  if (common.is_dynamic) {
    // Each pair is compared on its own, so an item takes no type from the others. Only a column can be
    // ordered against a parameter without a type.
    const Expression& first = *operands.front();
    const bool is_range_test =
        cursor_.get_token(token_index).is("BETWEEN") || cursor_.get_token(token_index + 1).is("BETWEEN");
    const bool keeps_items_untyped = has_strict_typing() && !first.is_flexible &&
                                     first.get_type() == kUnknown &&
                                     (!is_range_test || first.kind == ExpressionKind::kColumn);
    return unify_dynamic_operands(operands, keeps_items_untyped ? DeclaredType() : common.type);
  }
  // PostgreSQL compares only arrays of one type.
  for (const Expression* operand : operands) {
    if (get_element_type(common.type.type) != kUnknown && !operand->is_flexible &&
        operand->get_type() != common.type.type)
      common.mismatch = operand;
  }
  if (common.mismatch != nullptr) {
    const Token& symbol = cursor_.get_token(token_index);
    cursor_.throw_error(
        token_index, sqlstate::kUndefinedFunction,
        fmt::format("operator does not exist: {} {} {}", format_type_name({get_signature_type(common.type)}),
                    symbol.kind == TokenKind::kOperator ? symbol.text : "=", describe_type(*common.mismatch)),
        "Cast one of the operands.");
  }
  if (is_text_type(common.type.type)) common.type = {prepare_text_operands(operands, token_index)};
  if (is_float_type(common.type.type)) {
    convert_float_operands(operands, common.type);
  } else if (has_strict_typing() && compares_date_column(operands) &&
             (common.type.type == kTimestamp || (common.type.type == kTimestampTz && runs_in_utc()))) {
    for (Expression* operand : operands) {
      if (operand->get_type() == kDate) continue;
      convert_to(*operand, common.type, CastContext::kImplicit);
      wrap_value(*operand, "quorate_date_key(", ")", {{kDate}});
    }
  } else {
    for (Expression* operand : operands) convert_operand(*operand, common.type);
  }
  if (!std::ranges::all_of(operands, has_stored_form)) align_numeric_forms(operands);
  const bool is_ordering = cursor_.get_token(token_index).is_any({"<", "<=", ">", ">=", "BETWEEN"}) ||
                           cursor_.get_token(token_index + 1).is("BETWEEN");
  if (is_ordering) share_collation(operands);
  for (Expression* operand : operands) is_ordering ? make_comparable(*operand) : make_equatable(*operand);
}

// A local time such as 9999-12-31 23:59 can be compared even if no TIMESTAMPTZ holds it.
void Coercer::convert_operand(Expression& operand, const DeclaredType& type) {
  if (type.type != kTimestampTz || !operand.type.is_strict() || !is_datetime_type(operand.get_type()) ||
      !needs_session_zone(operand, type.type) || operand.constant)
    return convert_to(operand, type, CastContext::kImplicit);
  wrap_value(operand, "quorate_local_key(", ")", {.declared = type, .is_not_null = operand.type.is_not_null});
}

// PostgreSQL chooses between CHAR and TEXT for each pair. Returns the type in which all pairs compare so.
Type Coercer::prepare_text_operands(Values operands, uint32_t token_index) {
  Expression* first = operands.front();
  std::vector<Expression*> char_operands;
  bool has_text_pair = false;
  for (Expression* other : operands.subspan(1)) {
    if (is_null_constant(other)) continue;
    if (choose_text_comparison(std::array{first, other}) == kChar) {
      char_operands.push_back(other);
    } else {
      has_text_pair = true;
    }
  }
  if (char_operands.empty() || !has_text_pair) return choose_text_comparison(operands);
  const auto* text = first->constant ? std::get_if<std::string>(&*first->constant) : nullptr;
  const bool may_end_in_space =
      first->get_type() != kChar && (!first->constant || (text != nullptr && text->ends_with(' ')));
  const bool is_range_test =
      cursor_.get_token(token_index + (cursor_.get_token(token_index).is("NOT") ? 1 : 0)).is("BETWEEN");
  if (may_end_in_space && (is_range_test || !is_plain_operand(*first, cursor_))) {
    cursor_.throw_unsupported(first->range.begin, "a comparison with both CHAR and other text values",
                              "Cast the first operand to text or to CHAR(n).");
  }
  for (Expression* operand : char_operands) {
    convert_to(*operand, {kChar}, CastContext::kImplicit);
    if (!may_end_in_space) continue;
    // With the trailing spaces of `first`, the operand equals it as TEXT exactly if it does as CHAR.
    wrap_value(*operand, "((",
               fmt::format(") || substr({0}, length(rtrim({0})) + 1))", rewriter_.render_range(first->range)),
               {{kText}});
  }
  return kText;
}

// A conversion would hide a column's indexes. SQLite compares an integer with a double exactly, whereas
// PostgreSQL rounds the integer. That differs only for a double in the range of is_inexact_integer.
void Coercer::convert_float_operands(Values operands, const DeclaredType& type) {
  std::vector<Expression*> columns;
  std::vector<Expression*> others;
  for (Expression* operand : operands) {
    const bool is_column =
        skip_parentheses(*operand).kind == ExpressionKind::kColumn && has_stored_form(operand);
    if (!is_column) convert_to(*operand, type, CastContext::kImplicit);
    (is_column && operand->get_type() == kInt8 ? columns : others).push_back(operand);
  }
  if (columns.empty()) return;
  if (std::ranges::any_of(others, may_be_inexact_integer)) {
    for (Expression* column : columns) convert_to(*column, type, CastContext::kImplicit);
    return;
  }
  for (Expression* operand : others) {
    if (!operand->constant) wrap_value(*operand, "quorate_float_key(", ")", operand->type);
  }
}

void Coercer::refuse_untyped_parameter(const Expression& expression) const {
  if (!expression.is_flexible || expression.parameter_number == 0) return;
  cursor_.throw_error(
      expression.range.begin, sqlstate::kIndeterminateDatatype,
      fmt::format("could not determine data type of parameter ${}", expression.parameter_number),
      "Cast it, for example with ::text or ::bigint.");
}

void Coercer::infer_consistent_parameter(Values operands) {
  Expression& first = *operands.front();
  if (!first.is_flexible || first.parameter_number == 0) return;
  for (const Expression* other : operands.subspan(1)) {
    if (other->is_flexible || other->get_type() == kText || other->get_type() == kVarchar) {
      infer_parameter(first, {kText});
    } else if (other->type.is_strict()) {
      infer_parameter(first, other->type.declared);
    }
  }
}

void Coercer::infer_in_pairs(Values operands) {
  Expression& first = *operands.front();
  const auto can_give_type = [](const Expression& value) {
    return !value.is_flexible && value.type.is_strict() && !is_text_type(value.get_type());
  };
  for (Expression* other : operands.subspan(1)) {
    if (can_give_type(first)) {
      suggest_type(*other, first.type.declared);
    } else if (other->is_flexible && !is_null_constant(&first) && !is_null_constant(other)) {
      suggest_type(first, {kText});
    } else if (can_give_type(*other) && !(first.constant && is_valid_input(first, other->get_type()))) {
      suggest_type(first, other->type.declared);
    }
  }
}

void Coercer::infer_common_type(Values operands) {
  const CommonType common = choose_common_type(operands);
  if (common.is_dynamic || common.mismatch != nullptr || is_text_type(common.type.type)) return;
  for (Expression* operand : operands.subspan(1)) suggest_type(*operand, common.type);
}

void Coercer::convert_text_items(Values operands) {
  const auto is_text = [](const Expression* operand) {
    return !operand->is_flexible && operand->type.is_strict() && is_text_type(operand->get_type());
  };
  if (!is_text(operands.front())) return;
  const bool is_char = operands.front()->get_type() == kChar;
  for (Expression* item : operands.subspan(1)) {
    if (is_text(item) && item->get_type() == (is_char ? kText : kChar))
      convert_to(*item, {is_char ? kChar : kText}, CastContext::kImplicit);
  }
}

// A key orders like its exact value against any stored form, so a column stays as it is and keeps its
// indexes. Two keys may be equal although their values differ.
void Coercer::align_numeric_forms(Values operands) {
  // A parameter has no index to keep, so it is converted instead of an exact column that it is compared with.
  const bool keeps_parameters = operands.size() > 2 && has_stored_form(operands.front());
  const auto is_stored_variable = [&](const Expression* operand) {
    return has_stored_form(operand) && !operand->constant &&
           (operand->parameter_number == 0 || keeps_parameters);
  };
  const bool uses_keys =
      is_stored_variable(operands.front()) ||
      (operands.size() > 1 && std::ranges::all_of(operands.subspan(1), is_stored_variable));
  for (Expression* operand : operands) {
    if (!uses_keys) {
      widen_numeric(*operand);
    } else if (!has_stored_form(operand)) {
      wrap_value(*operand, "quorate_numeric_key(", ")", {{kNumeric}});
    }
  }
}

void share_collation(std::span<Expression* const> values) {
  TextCollation collation = TextCollation::kDefault;
  for (const Expression* value : values)
    collation = std::max({collation, value->collation, value->type.collation});
  for (Expression* value : values) value->collation = value->type.collation = collation;
}

void Coercer::make_comparable(Expression& expression) {
  if (const LocaleCode code = get_locale_code(std::max(expression.collation, expression.type.collation))) {
    if (get_element_type(expression.get_type()) != kUnknown || expression.type.declared == kPaddedCharType)
      cursor_.throw_unsupported(expression.range.begin, "ordering this type under the collation of a locale");
    if (is_text_type(expression.get_type()) && !std::exchange(expression.is_collated, true))
      rewriter_.wrap_range(expression.range, "", fmt::format(" COLLATE {}{}", kLocaleOrderPrefix, code));
  }
  const bool is_enum_array = is_enum_array_type(expression.get_type());
  if (!is_enum_array) make_equatable(expression);
  if (!(is_enum_array || is_enum_type(expression.get_type())) || std::exchange(expression.is_collated, true))
    return;
  schema_.find_enum(expression.get_type());  // Registers the collation.
  rewriter_.wrap_range(expression.range, "", " COLLATE " + format_enum_name(expression.get_type()));
}

void Coercer::make_equatable(Expression& expression) {
  suggest_type(expression, {kText});
  const Type type = expression.get_type();
  if ((type == kJson || type == kJsonArray) && expression.type.is_strict()) {
    cursor_.throw_error(expression.range.begin, sqlstate::kUndefinedFunction,
                        "could not identify a comparison operator for type json",
                        "Cast it to jsonb or text.");
  }

  if (expression.type.declared == kPaddedCharType && !std::exchange(expression.is_collated, true))
    rewriter_.wrap_range(expression.range, "", " COLLATE RTRIM");
  const Collation* collation = find_collation(expression.type);
  if (collation != nullptr && !std::exchange(expression.is_collated, true))
    rewriter_.wrap_range(expression.range, "", fmt::format(" COLLATE {}", collation->name));
}

}  // namespace quorate::sql
