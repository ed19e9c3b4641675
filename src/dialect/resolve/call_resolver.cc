// Resolves calls of functions and operators through their signatures.
#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/functions/collations.h"
#include "dialect/functions/locale_collations.h"
#include "dialect/functions/numeric_formula.h"
#include "dialect/functions/text.h"
#include "dialect/lower/enum_calls.h"
#include "dialect/lower/function_calls.h"
#include "dialect/lower/lowerings.h"
#include "dialect/resolve/polymorphism.h"
#include "dialect/resolve/resolver.h"
#include "dialect/signatures/overloads.h"
#include "dialect/types/call_argument.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

using enum Type;

std::vector<Type> list_argument_types(const Expression& call, bool are_loose_values_untyped) {
  std::vector<Type> types;
  types.reserve(call.operands.size());
  for (const Expression& argument : call.operands) {
    const bool is_untyped =
        are_loose_values_untyped ? !argument.type.is_strict() : argument.type.is_untyped();
    types.push_back(argument.is_flexible ? kUnknown
                    : is_untyped         ? kUntyped
                                         : get_signature_type(argument.type.declared));
  }
  return types;
}

// Such as "function sum(text)" or "operator date * integer".
std::string describe_call(const Expression& call, std::string_view name) {
  std::vector<std::string> types;
  std::ranges::transform(call.operands, std::back_inserter(types), describe_type);
  if (consume_prefix(name, "?variadic:")) types.back().insert(0, "VARIADIC ");
  if (call.kind == ExpressionKind::kFunction && name.starts_with(kLoweredCallPrefix))
    return fmt::format("operation {}({})", name.substr(1), fmt::join(types, ", "));
  if (call.kind == ExpressionKind::kFunction)
    return fmt::format("function {}({})", name, fmt::join(types, ", "));
  types.emplace(types.end() - 1, name);
  return fmt::format("operator {}", fmt::join(types, " "));
}

bool is_computed_json(const Expression& argument) {
  const ExpressionKind kind = skip_parentheses(argument).kind;
  return is_json_type(argument.get_type()) &&
         (kind == ExpressionKind::kOperator || kind == ExpressionKind::kFunction);
}

// Returns the type if `call` is a cast in the syntax of a function, such as float8(x), and otherwise
// kUnknown.
Type find_function_style_cast(const Expression& call, const std::string& name, const TokenCursor& cursor) {
  if (call.kind != ExpressionKind::kFunction || call.operands.size() != 1) return kUnknown;
  // PostgreSQL takes time(x) only with quotes or a schema. Without, it is SQLite's function.
  const bool is_time_cast =
      name == "time" &&
      (cursor.get_token(call.token_index).kind != TokenKind::kWord || call.range.begin != call.token_index) &&
      (call.operands.front().is_flexible || call.operands.front().type.is_strict());
  if (!is_time_cast && !find_signatures(name).empty()) return kUnknown;
  const std::span<const TypeProperties> types = get_type_properties();
  const auto found = std::ranges::find(types, name, &TypeProperties::internal_name);
  return found != types.end() ? found->type : kUnknown;
}

// Leaves the part of quorate_pack's arguments that describes the set-returning `call`. See row_functions.h.
void write_row_call(const Expression& call, std::string_view sql, bool has_added_argument,
                    Rewriter& rewriter) {
  const auto [name, extra_arguments] = split_once(sql, ',');
  const size_t extra_count = std::ranges::count(sql, ',') + (has_added_argument ? 1 : 0);
  std::string text = fmt::format("'{}', {}", name, call.operands.size() + extra_count);
  for (const Expression& argument : call.operands)
    text.append(", ").append(rewriter.render_range(argument.range));
  rewriter.overwrite_range(call.range,
                           extra_arguments.empty() ? text : fmt::format("{},{}", text, extra_arguments));
}

// SQLite's lag cannot look ahead, and both functions take the default for a NULL offset.
std::string format_offset_call(const Expression& call, std::string_view name) {
  if (call.operands.size() < 2 || get_integer_constant(call.operands[1]).value_or(-1) >= 0) return "";
  return fmt::format("lead({{0}}, {}({{1}}){})", name == "lag" ? "-" : "",
                     call.operands.size() == 3 ? ", iif(({1}) IS NULL, NULL, {2})" : "");
}

// SQLite evaluates a window function's arguments also for the rows that its FILTER excludes. Returns the
// number of copies of the condition.
size_t guard_window_arguments(std::span<const Expression> arguments, const Expression& filter,
                              Rewriter& rewriter) {
  size_t copy_count = 0;
  for (const Expression& argument : arguments) {
    const Expression& inner = skip_parentheses(argument);
    const TokenRange range =
        (inner.kind == ExpressionKind::kCollation ? inner.operands.front() : argument).range;
    // Only a call or a subquery can fail or have an effect.
    if (argument.constant || !contains_character(rewriter.render_range(range), '(')) continue;
    rewriter.wrap_range(range, fmt::format("CASE WHEN {} THEN ", rewriter.render_range(filter.range)),
                        " END");
    ++copy_count;
  }
  return copy_count;
}

// An INTEGER holds 64 bits, but a position, a length or a count has 32. A computed one is checked here only
// for JSON, so that the other calls still match the indexes of earlier releases.
void add_width_checks(const Expression& call, std::string_view name, const Signature& signature,
                      Rewriter& rewriter) {
  if (is_integer_type(signature.result) || signature.has_trait(kAggregate)) return;
  for (size_t index = 0; index < call.operands.size(); ++index) {
    const Expression& argument = call.operands[index];
    const bool needs_check = argument.constant
                                 ? !std::in_range<int32_t>(get_integer_constant(argument).value_or(0))
                                 : argument.parameter_number != 0 || name.starts_with("->");
    if (needs_check && signature.get_parameter(index) == kInt4)
      rewriter.wrap_range(argument.range, "quorate_int4(", ")");
  }
}

// Only a collation of SQLite knows the order of an enum or a locale, and these functions compare values
// themselves.
void check_collation_unused(const Expression& call, const std::string& name, const Signature& signature,
                            Type array_type, const TokenCursor& cursor) {
  const Token function{.text = name};
  const bool has_locale = get_locale_code(derive_collation(call.operands)) != 0;
  const bool has_enum =
      is_enum_type(call.get_type()) || is_enum_array_type(call.get_type()) || is_enum_array_type(array_type);
  const bool compares = name == "?compare"
                            ? !cursor.get_token(call.operands[2].range.begin).is_any({"'='", "'<>'", "'!='"})
                            : function.is_any({"greatest", "least", "array_sort", "width_bucket", "?extremes",
                                               "?mode", "?percentile_disc"});
  if (compares && (has_enum || has_locale))
    cursor.throw_unsupported(call.token_index, "this use of the order of an enum or a locale",
                             "Use CASE or ORDER BY.");
  if (has_locale && (!signature.ascii_sql.empty() || signature.has_trait(kPassesCollation)))
    cursor.throw_unsupported(call.token_index, name + " under the collation of a locale",
                             R"(Add COLLATE "default".)");
}

bool is_json_aggregate(std::string_view name) {
  return name == "json_agg" || name == "jsonb_agg";
}

// Equal values of these types can have different JSON texts, so array_agg must compare them. Returns for any
// other type.
void lower_distinct_json_aggregate(const Expression& call, const std::string& name,
                                   const TokenCursor& cursor) {
  const Type type = call.operands.front().get_type();
  if (type != kNumeric && type != kInterval && type != kJsonb) return;
  restart_translation(cursor,
                      {{call.range, fmt::format(R"("?named"(to_jsonb(array_agg{}){}, '{}'))",
                                                cursor.get_text({call.token_index + 1, call.range.end}),
                                                name == "json_agg" ? "::text::json" : "", name)}});
}

// Whether `call` can take a stored NUMERIC and its scale, which saves printing and parsing each row's value.
bool accepts_scale_argument(const Expression& call, const Signature& signature) {
  return (signature.sql == "quorate_numeric_sum" || signature.sql == "quorate_numeric_avg") &&
         !call.is_distinct && call.window == nullptr;
}

}  // namespace

void Resolver::resolve_call(Expression& call, const Scope& scope) {
  std::string name = to_lower(get_name(call));
  if (name == "?field" && call.operands.size() == 2) lower_field_selection(call, scope);
  if (!call.is_table_function && has_signature_trait(name, kReturnsRows)) {
    const Clause clause = scope.progress.clause;
    if (scope.block == nullptr ||
        (clause != Clause::kItems && clause != Clause::kOrderBy && clause != Clause::kGroupBy))
      cursor_.throw_unsupported(call.token_index, "a set-returning function outside FROM and a select list");
    scope.progress.set_call_token_indexes.push_back(call.token_index);  // resolve_select lowers it.
  }
  const bool may_aggregate = has_signature_trait(name, kAggregate);
  const std::optional<ProgressSnapshot> snapshot =
      may_aggregate || call.window != nullptr ? std::optional(ProgressSnapshot(scope)) : std::nullopt;
  const CallCounts earlier_counts = call_counts_;
  const size_t earlier_reference_count = scope.progress.reference_count;
  const size_t earlier_set_call_count = scope.progress.set_call_token_indexes.size();
  for (Expression& argument : call.operands) resolve_expression(argument, scope);
  if (call.kind == ExpressionKind::kFunction &&
      (cursor_.get_token(call.token_index - 1).is(".") || find_signatures(name).empty())) {
    const bool has_set_argument = scope.progress.set_call_token_indexes.size() != earlier_set_call_count;
    if (lower_function_call(call, has_set_argument, context_.schema, cursor_, changing_tables_,
                            context_.accesses))
      return;
  }
  const size_t reference_count = scope.progress.reference_count;
  resolve_aggregate_ordering(call, scope);
  if (name.starts_with("?percentile") && reference_count != earlier_reference_count &&
      scope.progress.reference_count == reference_count)
    cursor_.throw_error(
        call.token_index, sqlstate::kGroupingError,
        "outer-level aggregate cannot contain a lower-level variable in its direct arguments");
  if (name == "grouping" &&
      (scope.block == nullptr || !scope.progress.is_after_grouping() || scope.block->terms.empty()))
    cursor_.throw_error(call.token_index, sqlstate::kGroupingError,
                        "arguments to GROUPING must be grouping expressions of the associated query level");
  for (Expression& filter : call.clauses) {
    const size_t earlier_volatile_count = call_counts_.volatile_count;
    const Expansion size = expansion_.measure_part([&] { resolve_condition(filter, scope, "FILTER"); });
    if (call.window == nullptr || !has_strict_typing()) continue;
    if (call_counts_.volatile_count == earlier_volatile_count) {
      expansion_.add_copy(
          {guard_window_arguments(call.operands, filter, rewriter_) * size.node_count, size.depth + 1});
    } else if (!call.operands.empty() && !name.starts_with("json_group_") &&
               guard_window_arguments(std::span(call.operands).first(1), filter, rewriter_) != 0) {
      // The condition must run once. The other aggregates skip a row whose first argument is NULL.
      rewriter_.overwrite_range(filter.range, "1");
    }
  }
  if (call.window != nullptr) resolve_window(*call.window, scope);
  // SQLite has only these for booleans, and release 279b3df stored them so.
  if (context_.typing != Typing::kStrict && (name == "min" || name == "max") && call.operands.size() == 1 &&
      call.operands.front().get_type() == kBoolean) {
    name = name == "min" ? "bool_and" : "bool_or";
  }

  const Signature* signature = type_special_call(call, name) ? nullptr : &choose_signature(call, name);
  const bool is_aggregate = signature != nullptr && signature->has_trait(kAggregate);
  const bool needs_window = signature != nullptr && signature->has_trait(kNeedsWindow);
  if ((is_aggregate || needs_window) &&
      scope.progress.set_call_token_indexes.size() != earlier_set_call_count)
    cursor_.throw_unsupported(call.token_index,
                              "a set-returning function in an aggregate or a window function",
                              "Move it into the FROM clause.");
  if (name == "?subscript" && call.operands.front().is_flexible)
    refuse_unknown_polymorphic_type(call, cursor_);
  if (needs_window && call.window == nullptr) {
    cursor_.throw_error(call.token_index, sqlstate::kWrongObjectType,
                        fmt::format("window function {} requires an OVER clause", name));
  }
  if (!is_aggregate && (call.is_distinct || !call.clauses.empty() || !call.ordering_terms.empty() ||
                        (call.window != nullptr && !needs_window))) {
    cursor_.throw_error(call.token_index, sqlstate::kWrongObjectType,
                        fmt::format("{} is not an aggregate function", name));
  }
  if (call.window != nullptr) {
    snapshot->record_window_call(call, cursor_);
  } else if (is_aggregate) {
    snapshot->record_aggregate_call(call, cursor_);
  }
  if (is_aggregate || call.window != nullptr) check_aggregated_calls(call, earlier_counts, scope);
  record_volatile_call(get_function_volatility(name), call.token_index, scope);
  if (signature != nullptr) apply_signature(call, name, *signature);
  // PostgreSQL folds a sign into a literal even across parentheses, which can make it fit a BIGINT.
  if (name == "-" && call.operands.size() == 1 &&
      cursor_.get_text(skip_parentheses(call.operands.front()).range) == "9223372036854775808") {
    coercer_.cast_to(call, {kInt8});
  }
}

const Signature& Resolver::choose_signature(const Expression& call, const std::string& name) const {
  Signatures overloads = find_signatures(name);
  if (const std::optional<bool> is_sqlite = has_sqlite_meaning(call, name))
    std::erase_if(overloads,
                  [&](const Signature* signature) { return signature->has_trait(kSqlite) != *is_sqlite; });
  const bool is_operator = call.kind != ExpressionKind::kFunction;
  Signatures best = choose_signatures(overloads, list_argument_types(call, false), is_operator);
  if (best.empty() || best.front()->has_trait(kUndefined))
    best = choose_signatures(overloads, list_argument_types(call, true), is_operator);
  if (best.empty() || best.front()->has_trait(kUndefined)) {
    cursor_.throw_error(call.token_index, sqlstate::kUndefinedFunction,
                        describe_call(call, name) + " does not exist",
                        overloads.empty() ? "Quorate has only some of PostgreSQL's functions and operators."
                                          : "Cast the arguments.");
  }
  // PostgreSQL also has these for geometric types and ranges.
  const bool is_ambiguous = is_operator && Token{.text = name}.is_any({"?|", "@>", "<@", "@@"}) &&
                            std::ranges::all_of(call.operands, &Expression::is_flexible);
  if (best.size() > 1 || is_ambiguous) {
    cursor_.throw_error(call.token_index, sqlstate::kAmbiguousFunction,
                        describe_call(call, name) + " is not unique", "Cast the arguments.");
  }
  if (best.front()->has_trait(kUnsupported))
    cursor_.throw_unsupported(call.token_index, describe_call(call, name));
  return *best.front();
}

// Returns the type of the result.
ValueType Resolver::convert_arguments(Expression& call, const std::string& name, const Signature& signature) {
  const auto is_sqlite_integer = [](const Expression& argument) {
    return argument.type.declared.resolves_as_int4;
  };
  const bool may_be_wide =
      cursor_.get_type_names() == TypeNames::kSqlite || std::ranges::any_of(call.operands, is_sqlite_integer);
  const DeclaredType integer_type = signature.has_trait(kSqlite) ? kIntegerType
                                    : may_be_wide ? choose_declared_type(kInt4, get_pointers(call.operands))
                                                  : DeclaredType{kInt4};
  const auto declare_type = [&](Type type) { return type == kInt4 ? integer_type : DeclaredType{type}; };
  ValueType result{.declared = declare_type(signature.result),
                   .is_stored_form = signature.result != kNumeric,
                   .is_inexact = signature.has_trait(kInexact)};
  if (signature.has_trait(kSqlite)) result.typing = Typing::kLoose;
  if (signature.result == kChar) result.declared = call.operands.front().type.declared;  // Keeps the padding.
  std::vector<Expression*> common_arguments;
  for (size_t index = 0; index < call.operands.size(); ++index) {
    Expression& argument = call.operands[index];
    const Type parameter = signature.get_parameter(index);
    if (parameter == kAnyArray || parameter == kAnyElement) continue;
    if (signature.has_trait(kSqlite)) argument.type.typing = std::max(argument.type.typing, Typing::kLoose);
    if (parameter == kCommon) {
      common_arguments.push_back(&argument);
    } else if (parameter == kChar && name == "octet_length") {
      coercer_.restore_padding(argument);
    } else if (parameter == kChar && argument.type.declared == kPaddedCharType) {
      coercer_.make_comparable(argument);
    } else if (parameter == kAsText) {
      coercer_.cast_to(argument, {kText});
    } else if (parameter == kAsJson) {
      if (argument.is_flexible && call.operands.size() == 1 && !signature.has_trait(kVariadic))
        refuse_unknown_polymorphic_type(call, cursor_);
      convert_to_json_text(argument, coercer_);
    } else if (parameter == kAsOutput) {
      coercer_.convert_to_output(argument);
    } else if (parameter == kEmbedded && is_computed_json(argument)) {
      coercer_.wrap_value(argument, "json(", ")", argument.type);
    } else if (parameter == kAny || parameter == kUntyped || parameter == kEmbedded) {
      const bool returns_float = signature.result == kUntypedNumber || signature.result == kFloat8;
      coercer_.expose_to_sqlite(argument,
                                returns_float ? RequiredDigits::kNone : RequiredDigits::kIntegerPart);
    } else {
      coercer_.convert_to(argument, declare_type(parameter), CastContext::kImplicit);
      // The functions on NUMERIC also read stored forms, but not their scale.
      const int scale = argument.type.declared.scale;
      if (scale > 0 && argument.type.is_stored_form && accepts_scale_argument(call, signature)) {
        rewriter_.wrap_range(argument.range, "", fmt::format(", {}", scale));
      } else if (scale > 0) {
        coercer_.widen_numeric(argument);
      }
      result.typing = std::max(result.typing, argument.type.typing);
      result.is_inexact |= argument.type.is_inexact;
    }
  }
  if (!common_arguments.empty()) {
    if (signature.has_trait(kNeedsWindow) && common_arguments.size() == 1 &&
        common_arguments.front()->is_flexible) {
      cursor_.throw_error(call.token_index, sqlstate::kDatatypeMismatch,
                          fmt::format("could not determine the type of the argument of {}", name),
                          "Cast it.");
    }
    if (signature.result != kCommon) coercer_.refuse_untyped_parameter(*common_arguments.front());
    const ValueType common = coercer_.unify_values(common_arguments, to_upper(name));
    if (signature.result == kCommon) result = common;
    result.is_not_null = false;
  }
  if (signature.result == kUntyped || signature.result == kUntypedNumber)
    return {{signature.result == kUntyped ? kUnknown : kFloat8}, true, Typing::kDynamic};
  return result;
}

void Resolver::apply_signature(Expression& call, const std::string& name, const Signature& signature) {
  const bool is_error =
      name == "fail" || (call.kind == ExpressionKind::kOperator &&
                         std::ranges::any_of(call.operands, &ValueType::is_error, &Expression::type));
  if (call.is_distinct && is_json_aggregate(name)) lower_distinct_json_aggregate(call, name, cursor_);
  // PostgreSQL sorts the input of DISTINCT, and SQLite does not.
  std::string distinct_order;
  if (call.is_distinct && call.ordering_terms.empty() && signature.has_trait(kOrderSensitive)) {
    Expression& key = make_placeholder(call.operands.front().type,
                                       "(" + rewriter_.render_range(call.operands.front().range) + ")");
    coercer_.make_comparable(key);
    distinct_order = fmt::format(" ORDER BY {} NULLS LAST", rewriter_.render_range(key.range));
  }
  const bool has_composite_argument =
      !call.operands.empty() && (call.operands.front().get_type() == kRecord ||
                                 get_element_type(call.operands.front().get_type()) != kUnknown);
  call.type = convert_arguments(call, name, signature);
  const Type array_type = unify_polymorphic_arguments(call, signature, coercer_, cursor_);
  if (const Type element_type = get_element_type(array_type); signature.result == kAnyElement) {
    call.type = {{element_type}, element_type != kNumeric};
  } else if (signature.result == kAnyArray) {
    call.type = {{get_array_type(element_type)}};
  }
  // These three are syntax in PostgreSQL. No function's result has a type modifier.
  if (name != "coalesce" && name != "greatest" && name != "least") call.type.modifier = {};
  call.type.is_error |= call.type.is_untyped() && has_strict_typing() && is_error;
  if (call.is_distinct || signature.has_trait(kComparing)) {
    const std::vector<Expression*> arguments = get_pointers(call.operands);
    if (!signature.has_trait(kAggregate)) adapt_untyped_parameters(arguments, arguments);
    // Their JSON text would keep equal values apart that differ in scale.
    if (is_json_aggregate(name) && has_composite_argument) call.operands.front().type = {{kJsonb}};
    for (Expression& argument : call.operands) coercer_.make_comparable(argument);
  }
  if (has_strict_typing()) add_width_checks(call, name, signature, rewriter_);
  if (signature.has_trait(kPassesType))
    rewriter_.wrap_range(call.operands.back().range, "", fmt::format(", {}", get_type_oid(array_type)));
  const bool has_c_collation = ValueType{.collation = derive_collation(call.operands)}.has_c_collation();
  if (signature.has_trait(kPassesCollation))
    rewriter_.wrap_range(call.operands.back().range, "", has_c_collation ? ", 1" : ", 0");
  if (!distinct_order.empty())
    rewriter_.wrap_range(call.operands.back().range, "", std::move(distinct_order));
  std::string sql(signature.local_sql.empty() || coercer_.runs_in_utc() ? signature.sql
                                                                        : signature.local_sql);
  if (!signature.ascii_sql.empty() && has_c_collation) sql = signature.ascii_sql;
  if (sql == kPrefixedName) sql += name;
  if (accepts_scale_argument(call, signature) && !call.operands.front().type.is_stored_form) {
    const TokenRange range = call.operands.front().range;
    if (std::string arguments = fuse_numeric_operations(rewriter_.render_range(range)); !arguments.empty()) {
      rewriter_.overwrite_range(range, std::move(arguments));
      sql += "_of_formula";
    }
  }
  // PostgreSQL puts each such element on a line of its own.
  if (name == "json_agg" && has_composite_argument) sql = "quorate_json_line_agg";
  if (signature.has_trait(kReturnsRows)) {
    call.row_signature = &signature;
    return write_row_call(
        call, sql, signature.has_trait(kPassesType) || signature.has_trait(kPassesCollation), rewriter_);
  }
  if (call.window != nullptr && signature.has_trait(kHasWindowVariant)) sql += "_window";
  // SQLite allows DISTINCT only with one argument, and does not sort the values.
  if (name == "string_agg" && call.is_distinct && signature.result == kBytea)
    cursor_.throw_unsupported(call.token_index, "string_agg of distinct bytea values");
  if (name == "string_agg" && call.is_distinct) sql = "quorate_distinct_string_agg({0}, {1})";
  if (name == "string_agg" && call.is_distinct && !call.ordering_terms.empty()) {
    sql = "quorate_ordered_distinct_string_agg";
    rewriter_.replace_token(call.token_index + 2, "");
  }
  // An index of 279b3df does not show which of round(x) and round(x, 0) it had, and must match both.
  if (sql == "quorate_numeric_round" && call.operands.size() == 1) sql += "({0}, 0)";
  if (name == "lag" || name == "lead") sql = format_offset_call(call, name);
  check_collation_unused(call, name, signature, array_type, cursor_);
  // SQLite passes collations only to its own functions.
  if (const Collation* collation = call.type.declared == kPaddedCharType && has_strict_typing()
                                       ? &kPaddedCollation
                                       : find_collation(call.type);
      collation != nullptr && (name == "greatest" || name == "least")) {
    sql = "quorate_" + name;
    rewriter_.wrap_range(call.operands.front().range, quote_literal(collation->name) + ",", "");
  }
  rewrite_call(call, sql, rewriter_);
  if (!signature.has_trait(kMayOverflow)) return;
  rewriter_.wrap_range(call.range, fmt::format("quorate_int{}(", get_type_size(call.get_type())), ")");
}

// Types the calls that no signature describes. Returns false for any other.
bool Resolver::type_special_call(Expression& call, const std::string& name) {
  // PostgreSQL reads date(text) as a cast, which it does not consider for a parameter.
  if (name == "date" && call.operands.size() == 1 && call.operands[0].parameter_number != 0)
    coercer_.suggest_type(call.operands[0], {kTimestampTz});
  if (name == "nullif" && call.operands.size() == 2) {
    const ValueType first = call.operands[0].type;
    type_nullif(call);
    call.type.modifier = call.get_type() == first.declared.type ? first.modifier : TypeModifier();
  } else if (const Type target = find_function_style_cast(call, name, cursor_); target != kUnknown) {
    Expression& operand = call.operands.front();
    if (target == kChar) {
      coercer_.cast_to_unbounded_char(operand);
    } else {
      coercer_.cast_to(operand, {target});
    }
    call.type = operand.type;
    call.type.is_not_null = false;
    rewrite_call(call, "({0})", rewriter_);
  } else if (name.starts_with("enum_") && !call.operands.empty() &&
             is_enum_type(call.operands.back().get_type())) {
    lower_enum_call(call, name, context_.schema, is_stored_, cursor_);
  } else if (const Signature* signature =
                 name == "?field" ? skip_parentheses(call.operands.front()).row_signature : nullptr;
             signature != nullptr && signature->columns.size() > 1) {
    // lower_set_returning_items replaces the call.
    const std::string field = unquote_token(cursor_.get_token(call.operands.back().token_index));
    const auto column =
        std::ranges::find(signature->columns, field, &std::pair<std::string_view, Type>::first);
    if (column == signature->columns.end())
      cursor_.throw_error(call.token_index, sqlstate::kUndefinedColumn,
                          "the record has no field " + quote_for_message(field));
    call.type = {{column->second}};
  } else if (name == "pg_typeof" && call.operands.size() == 1) {
    const Expression& operand = call.operands.front();
    coercer_.refuse_untyped_parameter(operand);
    if (operand.is_flexible)
      cursor_.throw_unsupported(call.token_index, "pg_typeof of a literal without a type");
    rewrite_call(call, fmt::format("iif(({{0}}) IS NULL, {0}, {0})", get_type_oid(operand.get_type())),
                 rewriter_);
    call.type = {.declared = {kRegType}, .is_not_null = true};
  } else if (name == "grouping" && !call.operands.empty() && call.operands.size() < 32) {
    // lower_grouping_sets replaces the call unless GROUP BY is a plain list.
    call.type = {choose_declared_type(kInt4, {})};
    rewriter_.overwrite_range(call.range, "(0 + 0)");
  } else if (name == "json_array" && has_sqlite_meaning(call, name) != true) {
    type_json_array(call);
  } else if ((name == "enqueue" || name == "enqueue_unique") && !call.operands.empty()) {
    type_enqueue(call);
  } else if (context_.typing == Typing::kStrict || (name != "random" && !name.starts_with("quorate_"))) {
    return false;
  }
  return true;
}

void Resolver::type_nullif(Expression& call) {
  Expression& value = call.operands[0];
  const std::vector<Expression*> operands = get_pointers(call.operands);
  // PostgreSQL converts a CHAR that is compared with TEXT, and a VARCHAR that is compared with CHAR.
  const auto has_type = [&](Type type) {
    return std::ranges::any_of(operands, [&](const Expression* operand) {
      return !operand->is_flexible && operand->get_type() == type;
    });
  };
  if (has_type(kChar) && has_type(kText)) {
    for (Expression* operand : operands) coercer_.cast_to(*operand, {kText});
  } else if (has_type(kChar) && has_type(kVarchar)) {
    for (Expression* operand : operands) coercer_.cast_to_unbounded_char(*operand);
  }
  const DeclaredType own_type = value.type.declared;
  coercer_.widen_real_comparison(operands);
  // A conversion to TIMESTAMPTZ and back would shift a local time that the zone skips.
  if ((own_type.type == kTimestamp || own_type.type == kDate) && has_type(kTimestampTz) &&
      !coercer_.runs_in_utc()) {
    call.type = value.type;
    call.type.is_not_null = false;
    return rewrite_call(call, "quorate_local_nullif", rewriter_);
  }
  call.type = coercer_.unify_values(operands, "NULLIF");
  call.type.is_not_null = false;
  if (!call.type.is_stored_form || call.type.declared == kPaddedCharType)
    return coercer_.make_comparable(value);
  coercer_.unify_operands(operands, call.token_index);
  if (call.type.is_untyped()) return match_nullif_parameter(value, call.operands[1]);
  // PostgreSQL compares two types of integers, or of dates, without converting either.
  const bool keeps_type = is_datetime_type(own_type.type) || own_type.type == kFloat4 ||
                          (is_integer_type(own_type.type) && is_integer_type(call.get_type()));
  if (keeps_type || call.get_type() == kVarchar)
    coercer_.cast_to(call, keeps_type ? own_type : DeclaredType{kText});
}

Type Resolver::prepare_call_argument(Expression& argument, const DeclaredType* target) {
  if (target != nullptr && target->type == kUnknown) {
    coercer_.expose_to_sqlite(argument);
    return kUnknown;
  }
  if (target != nullptr) coercer_.suggest_type(argument, *target);
  if (argument.is_flexible) return kText;
  coercer_.widen_numeric(argument);
  // SQLite's own text, such as datetime('now'), is in UTC.
  const bool is_sqlite_text = !argument.type.is_strict() && is_text_type(argument.get_type());
  return argument.type.is_untyped() || is_sqlite_text ? kUnknown : argument.get_type();
}

// The executor finds the procedure and converts the arguments. Their types travel with the procedure's name.
void Resolver::type_enqueue(Expression& call) {
  call.type = {{kInt8}};
  Expression& name = call.operands.front();
  if (name.get_type() == kBytea) return;  // A stored translation, which has the types.
  const auto* text = name.constant ? std::get_if<std::string>(&*name.constant) : nullptr;
  const ProcedureDetails* procedure = text != nullptr ? context_.schema.find_procedure(*text) : nullptr;
  // A later procedure cannot take dates or timestamps from a stored call: see check_new_procedure.
  if (is_stored_ && text != nullptr && procedure == nullptr && has_strict_typing() &&
      std::ranges::count(call.operands, kTimestampTz, &Expression::get_type) != 0) {
    cursor_.throw_error(call.token_index, sqlstate::kUndefinedFunction,
                        fmt::format("procedure {} does not exist", quote_for_message(*text)),
                        "Create the procedure first.");
  }
  if (procedure != nullptr && procedure->parameters.size() + 1 != call.operands.size()) procedure = nullptr;
  std::vector<Type> types;
  bool needs_types = false;
  for (Expression& argument : std::span(call.operands).subspan(1)) {
    const DeclaredType* target = procedure != nullptr ? &procedure->parameters[types.size()].type : nullptr;
    const Type source = prepare_call_argument(argument, target);
    types.push_back(source);
    needs_types |= source != kUnknown && (target == nullptr || source != target->type ||
                                          (source == kVarchar && target->length >= 0));
  }
  if (needs_types)
    rewriter_.wrap_range(name.range, fmt::format("CAST('{}' || (", format_type_prefix(types)), ") AS BLOB)");
}

}  // namespace quorate::sql
