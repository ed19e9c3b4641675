// Resolves and names the result columns of a query block.
#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/catalog/object_names.h"
#include "dialect/functions/text.h"
#include "dialect/lower/lowerings.h"
#include "dialect/resolve/procedure_parameters.h"
#include "dialect/resolve/resolver.h"

namespace quorate::sql {
namespace {

constexpr std::string_view kAnonymousColumn = "?column?";

std::string get_internal_name(const DeclaredType& declared) {
  const Type element_type = get_element_type(declared.type);
  const std::span<const TypeProperties> types = get_type_properties();
  const auto found =
      std::ranges::find(types, element_type != Type::kUnknown ? element_type : get_signature_type(declared),
                        &TypeProperties::type);
  return std::string(found != types.end() ? found->internal_name : kAnonymousColumn);
}

}  // namespace

// Returns what a reference to `value` adds when SQLite replaces it by `value`.
Expansion Resolver::resolve_output(Expression& value, const Scope& scope) {
  const Expansion expansion = expansion_.measure_part([&] { resolve_expression(value, scope); });
  return {expansion.node_count - 1, expansion.depth - 1};
}

std::vector<OutputColumn> Resolver::resolve_items(std::vector<ResultItem>& items, const Scope& scope) {
  std::vector<OutputColumn> outputs;
  for (ResultItem& item : items) {
    if (item.expression) {
      const size_t earlier_effect_count = call_counts_.effect_count;
      const Expansion expansion = resolve_output(*item.expression, scope);
      // SQLite's [name] is an identifier, so the subscript in "a [1]" would be taken for an alias.
      const Type type = item.expression->get_type();
      if (item.name && cursor_.get_token(item.expression->range.end).text.starts_with('[') &&
          (type == Type::kJsonb || get_element_type(type) != Type::kUnknown))
        cursor_.throw_unsupported(item.expression->range.end, "white space before a subscript");
      outputs.push_back({item.name ? *item.name : get_column_name(*item.expression, scope), &*item.expression,
                         &item, expansion});
      outputs.back().has_effect = call_counts_.effect_count != earlier_effect_count;
    } else {
      expand_star(item, scope, outputs);
    }
    check_column_count(outputs.size());
  }
  return outputs;
}

void Resolver::expand_star(ResultItem& item, const Scope& scope, std::vector<OutputColumn>& outputs) {
  const size_t first_index = outputs.size();
  // SQLite's * would include its columns.
  const bool has_lowered_source = std::ranges::any_of(
      scope.sources, [](const Source& source) { return source.name.starts_with(kSetAliasPrefix); });
  // table.* may name a table of an enclosing query, whose columns SQLite finds only one by one.
  const Scope* owner = &scope;
  const std::string qualifier = item.name ? get_qualifier(item.range) : "";
  const auto is_named = [&](const Source& source) { return source.has_name(qualifier); };
  while (item.name && std::ranges::none_of(owner->sources, is_named) && owner->parent != nullptr)
    owner = owner->parent;
  for (const Source& source : owner->sources) {
    if (item.name ? !is_named(source) : source.needs_qualifier) continue;
    // SQLite does not know that a column of a system table is hidden.
    const bool may_be_displaced = has_lowered_source || owner != &scope ||
                                  (qualifies_all_names() && outputs.size() != first_index) ||
                                  (!source.columns.empty() && source.columns.back().is_hidden);
    for (const ResolvedColumn& column : source.columns) {
      if (column.is_hidden || (column.is_merged && !item.name)) continue;
      expansion_.add_star_column(source.name.size() + column.name.size());
      Expression& reference = make_placeholder({}, format_reference(source, column));
      refer_to_column(reference, {owner, &source, &column});
      outputs.push_back({column.name, &reference, &item, column.expansion,
                         !column.substitute.empty() || !source.sql_name.empty() || may_be_displaced});
    }
    if (item.name) break;
  }
  if (outputs.size() != first_index) return;
  if (!item.name)
    cursor_.throw_error(item.range.begin, sqlstate::kSyntaxError,
                        "SELECT * with no tables specified is not valid");
  cursor_.throw_error(item.range.begin, sqlstate::kUndefinedTable,
                      "missing FROM-clause entry for table " + quote_for_message(*item.name));
}

// Spells out each * that SQLite would expand differently. With `columns`, gives each output its sql_name.
void Resolver::write_outputs(const std::vector<OutputColumn>& outputs, const ResolvedColumns* columns,
                             bool is_compared) {
  std::vector<std::string> star_items;
  bool is_star_changed = false;
  for (size_t index = 0; index < outputs.size() && outputs[index].item != nullptr; ++index) {
    const OutputColumn& output = outputs[index];
    const TokenRange range = output.expression->range;
    const std::string& name = columns != nullptr ? (*columns)[index].sql_name : output.name;
    const std::string alias = columns != nullptr ? " AS " + quote_identifier(name) : "";
    if (output.item->expression) {
      // A view's stored text must show which names keep their case.
      const bool is_folded =
          is_view_ && output.item->name != unquote_token(cursor_.get_token(output.item->range.end - 1));
      if (alias.empty() || (output.item->name == name && !is_folded)) continue;
      rewriter_.erase_range({range.end, output.item->range.end});
      rewriter_.wrap_range(range, "", alias);
      continue;
    }
    // A view keeps its columns when its tables get more. In a trigger, only the last columns may grow.
    is_star_changed |= is_view_ || (qualifies_all_names() && output.item != outputs.back().item) ||
                       output.is_substituted || name != output.name || rewriter_.is_wrapped(range);
    star_items.push_back(rewriter_.render_range(range) + alias);
    if (index + 1 < outputs.size() && outputs[index + 1].item == output.item) continue;
    if (is_compared && qualifies_all_names() && !is_view_) star_items.back() += kComparedStarComment;
    if (std::exchange(is_star_changed, false))
      rewriter_.replace_range(output.item->range, fmt::to_string(fmt::join(star_items, ", ")));
    star_items.clear();
  }
}

// The name that an expression has of its own, and passes on through casts and ELSE. Empty if it has none.
std::string Resolver::find_own_name(const Expression& expression, const Scope& scope) const {
  switch (expression.kind) {
    case ExpressionKind::kArray:
      return "array";
    case ExpressionKind::kRow:
      return "row";
    case ExpressionKind::kParameter: {
      const Token& token = cursor_.get_token(expression.token_index);
      if (!is_lowered_parameter(token)) return "";
      return context_.procedure->parameters.at(find_parameter_number(*context_.procedure, token) - 1).name;
    }
    case ExpressionKind::kColumn: {
      if (get_qualifier(expression).starts_with(kSetAliasPrefix))
        return std::string(split_once(get_name(expression), kSetColumnSeparator).first);
      if (get_name(expression) == "*") return unquote_token(cursor_.get_token(expression.token_index - 2));
      const ResolvedColumn* column =
          scope.find_column(get_qualifier(expression), get_name(expression)).column;
      return column != nullptr ? column->name : fold_identifier(cursor_.get_token(expression.token_index));
    }
    case ExpressionKind::kFunction:
      if (const std::string name = get_name(expression); name.starts_with(kLoweredCallPrefix)) {
        if (name.starts_with("?variadic:")) return std::string(split_once(name, ':').second);
        if (name == "?field" || name == "?named")
          return unquote_token(cursor_.get_token(expression.operands.back().token_index));
        if (name == "?subscript" || name == "?slice")
          return find_own_name(expression.operands.front(), scope);
        return expression.ordering_terms.empty() && name != "?interval" && name != "?merge_action"
                   ? ""
                   : name.substr(1);
      }
      [[fallthrough]];
    case ExpressionKind::kExists:
      return cursor_.get_token(expression.token_index).is("trim") ? "btrim" : to_lower(get_name(expression));
    case ExpressionKind::kSearchedCase:
    case ExpressionKind::kSimpleCase:
      if (!cursor_.get_token(expression.operands.back().range.begin - 1).is("ELSE")) return "";
      [[fallthrough]];
    case ExpressionKind::kParentheses:
    case ExpressionKind::kCollation:
    case ExpressionKind::kCast:
      return find_own_name(expression.operands.back(), scope);
    case ExpressionKind::kSubquery:
      return expression.query->first_column_name;
    default:
      return "";
  }
}

std::string Resolver::get_column_name(const Expression& expression, const Scope& scope) const {
  if (std::string name = find_own_name(expression, scope); !name.empty()) return name;
  const Expression& inner = skip_parentheses(expression);
  const ExpressionKind kind = inner.kind;
  if (kind == ExpressionKind::kFunction && Token{.text = get_name(inner)}.is_any({"?subscript", "?slice"}))
    return get_column_name(inner.operands.front(), scope);
  if (const EnumType* type = kind == ExpressionKind::kCast && (is_enum_type(expression.get_type()) ||
                                                               is_enum_array_type(expression.get_type()))
                                 ? context_.schema.find_enum(expression.get_type())
                                 : nullptr)
    return split_stored_name(context_.schema, type->name).name;
  if (kind == ExpressionKind::kCast) return get_internal_name(expression.type.declared);
  return std::string(kind == ExpressionKind::kSearchedCase || kind == ExpressionKind::kSimpleCase
                         ? "case"
                         : kAnonymousColumn);
}

}  // namespace quorate::sql
