#include <fmt/format.h>

#include "dialect/lower/lowerings.h"
#include "dialect/resolve/grouping.h"
#include "dialect/signatures/overloads.h"

namespace quorate::sql {
namespace {

class SetReturningCalls {
 public:
  explicit SetReturningCalls(const TokenCursor& cursor) : cursor_(cursor) {}

  // Collects the innermost calls. A call around one is lowered in a later pass. Returns whether `expression`
  // has any.
  bool collect_calls(Expression& expression) {
    has_window_call_ |= expression.window != nullptr;
    bool has_call = false;
    const std::string name = get_function_name(expression);
    if (name == "?field" && collect_field(expression)) return true;
    for (Expression* child : list_children(expression)) has_call |= collect_calls(*child);
    const bool is_conditional = expression.kind == ExpressionKind::kSearchedCase ||
                                expression.kind == ExpressionKind::kSimpleCase || name == "coalesce";
    if (has_call && is_conditional)
      cursor_.throw_unsupported(expression.token_index, "a set-returning function in CASE or COALESCE",
                                "Move it into the FROM clause.");
    if (has_call || !has_signature_trait(name, kReturnsRows)) return has_call;
    if (find_signatures(name).front()->columns.size() > 1 ||
        (name == "unnest" && expression.operands.size() > 1))
      cursor_.throw_unsupported(expression.token_index,
                                fmt::format("{} with several result columns in a select list", name),
                                "Move it into the FROM clause.");
    edits_.push_back({expression.range, add_call(expression, {name}, name)});
    return true;
  }

  [[noreturn]] void move_calls(const QueryBlock& block) {
    if (edits_.empty() || (has_window_call_ && block.terms.empty()))
      cursor_.throw_unsupported(block.range.begin,
                                "a set-returning function in this position, or beside a window function,",
                                "Move it into the FROM clause.");
    const std::string alias = fmt::format("{}{}", kSetAliasPrefix, block.from_end);
    for (SourceEdit& edit : edits_) edit.text.insert(0, alias + ".");
    edits_.push_back(
        {{block.from_end, block.from_end},
         fmt::format("{} ROWS FROM ({}) AS {} ({})", block.tables.empty() ? "FROM" : "CROSS JOIN",
                     fmt::join(calls_, ", "), alias, quote_identifiers(column_names_))});
    restart_translation(cursor_, std::move(edits_));
  }

 private:
  std::string get_function_name(const Expression& expression) const {
    return expression.kind == ExpressionKind::kFunction
               ? to_lower(unquote_token(cursor_.get_token(expression.token_index)))
               : "";
  }

  // Returns the reference to `column` of the `columns` of `call`.
  std::string add_call(const Expression& call, const std::vector<std::string_view>& columns,
                       std::string_view column) {
    const std::string_view text = cursor_.get_text(call.range);
    const size_t index = std::ranges::find(calls_, text) - calls_.begin();
    if (index == calls_.size()) {
      calls_.push_back(text);
      for (const std::string_view name : columns)
        column_names_.push_back(fmt::format("{}{}{}", name, kSetColumnSeparator, index));
    }
    return quote_identifier(fmt::format("{}{}{}", column, kSetColumnSeparator, index));
  }

  // Returns false unless `selection` is a column of a set-returning call with several.
  bool collect_field(Expression& selection) {
    Expression& call = skip_parentheses(selection.operands.front());
    if (call.row_signature == nullptr || call.row_signature->columns.size() < 2) return false;
    bool has_call = false;
    for (Expression& argument : call.operands) has_call |= collect_calls(argument);
    if (has_call) return true;
    std::vector<std::string_view> columns;
    columns.reserve(call.row_signature->columns.size());
    for (const auto& [name, type] : call.row_signature->columns) columns.push_back(name);
    edits_.push_back(
        {selection.range,
         add_call(call, columns, unquote_token(cursor_.get_token(selection.operands.back().token_index)))});
    return true;
  }

  const TokenCursor& cursor_;
  std::vector<std::string_view> calls_;
  std::vector<std::string> column_names_;
  std::vector<SourceEdit> edits_;
  bool has_window_call_ = false;
};

}  // namespace

void lower_set_returning_items(QueryBlock& block, const TokenCursor& cursor) {
  SetReturningCalls calls(cursor);
  for (ResultItem& item : block.items) {
    if (item.expression) calls.collect_calls(*item.expression);
  }
  for (auto* terms : {&block.terms, &block.distinct_terms}) {
    for (Expression& term : *terms) calls.collect_calls(term);
  }
  for (OrderingTerm& term : block.ordering_terms) calls.collect_calls(term.expression);
  calls.move_calls(block);
}

}  // namespace quorate::sql
