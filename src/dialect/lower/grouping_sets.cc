#include <fmt/format.h>

#include <map>
#include <set>

#include "base/sqlstate.h"
#include "dialect/lower/lowerings.h"
#include "dialect/resolve/grouping.h"
#include "dialect/syntax/ascii.h"
#include "dialect/syntax/table_names.h"

namespace quorate::sql {
namespace {

// The union's columns are the number of the set, the distinct keys and the aggregates.
class GroupingSetLowering {
 public:
  GroupingSetLowering(const Scope& scope, std::span<Expression* const> keys, const TokenCursor& cursor)
      : scope_(scope), block_(*scope.block), cursor_(cursor) {
    // A subquery that this lowering has already changed must not hide the alias.
    while (has_name(cursor.get_text({block_.range.begin, get_end_index()}), alias_)) alias_ += "_outer";
    for (const auto* uses : {&scope.progress.grouped_uses, &scope.progress.key_uses}) {
      for (const ColumnUse& use : *uses)
        column_identities_.emplace(use.token_index, use.column->get_identity());
    }
    std::vector<size_t> key_indexes;  // By term.
    for (Expression* key : keys) {
      if (key->range.end > cursor.get_token_count())
        cursor.throw_unsupported(block_.range.begin,
                                 "a grouping set that refers to a column of * by its position");
      size_t index = find_key(*key);
      // Equal result columns are different keys.
      if (index < keys_.size() && keys_[index] != key && is_output(key) && is_output(keys_[index]))
        index = keys_.size();
      key_indexes.push_back(index);
      if (key_indexes.back() == keys_.size()) keys_.push_back(key);
    }
    for (const std::vector<size_t>& term_indexes : block_.grouping_sets) {
      std::set<size_t> members;
      for (const size_t index : term_indexes) members.insert(key_indexes[index]);
      if (!block_.has_distinct_sets || std::ranges::count(sets_, members) == 0)
        sets_.push_back(std::move(members));
    }
  }

  [[noreturn]] void lower_block(bool has_own_ordering) {
    for (const OutputColumn& output : scope_.outputs) {
      if (output.item->expression) substitute_columns(*output.expression);
    }
    if (block_.having) substitute_columns(*block_.having);
    for (Window& window : block_.windows) {
      for (Expression* term : list_window_terms(window)) substitute_columns(*term);
    }
    const std::span<OrderingTerm> ordering =
        has_own_ordering ? std::span(block_.ordering_terms) : std::span<OrderingTerm>();
    for (OrderingTerm& term : ordering) substitute_columns(term.expression);
    substitute_in_subqueries();
    std::vector<std::string> items;
    items.reserve(scope_.outputs.size());
    for (const OutputColumn& output : scope_.outputs) {
      items.push_back(fmt::format("{} AS {}",
                                  output.item->expression
                                      ? apply_edits(cursor_, output.expression->range, edits_)
                                      : format_key(output.expression->identity, output.item->range.begin),
                                  quote_identifier(output.name)));
    }
    const uint32_t end = ordering.empty() ? block_.range.end : ordering.back().range.end;
    const uint32_t tail_begin = block_.having ? block_.having->range.end : block_.grouping_end;
    restart_translation(
        cursor_,
        {{{block_.items.front().range.begin, end},
          fmt::format("{} FROM ({}) AS {} ({}) {} {}", fmt::join(items, ", "), format_union(), alias_,
                      format_lowered_columns(1 + keys_.size() + aggregates_.size()),
                      block_.having ? "WHERE " + apply_edits(cursor_, block_.having->range, edits_) : "",
                      apply_edits(cursor_, {tail_begin, end}, edits_))}});
  }

 private:
  std::string format_column(size_t index) const { return alias_ + "." + format_lowered_column(index); }

  uint32_t get_end_index() const {
    return block_.ordering_terms.empty() ? block_.range.end : block_.ordering_terms.back().range.end;
  }

  // The identities of the columns of this block that `expression` reads, also in its subqueries.
  std::vector<size_t> list_columns(const Expression& expression) const {
    std::vector<size_t> identities;
    for (auto use = column_identities_.lower_bound(expression.range.begin);
         use != column_identities_.end() && use->first < expression.range.end; ++use)
      identities.push_back(use->second);
    return identities;
  }

  // Like the text of `expression`, but equal for all references to one column of this block.
  std::string format_spelling(const Expression& expression) const {
    std::string text;
    for (uint32_t index = expression.range.begin; index < expression.range.end; ++index) {
      const Token& token = cursor_.get_token(index);
      if (const auto use = column_identities_.find(index); use != column_identities_.end()) {
        text += fmt::format("@{} ", use->second);
        while (cursor_.get_token(index + 1).is(".")) index += 2;
      } else {
        text += (token.is_identifier() ? fold_identifier(token) : std::string(token.text)) + " ";
      }
    }
    return text;
  }

  // Equal for all spellings of an expression, and for some others.
  std::string get_form(const Expression& expression) const {
    const Expression& inner = skip_parentheses(expression);
    if (inner.kind == ExpressionKind::kSearchedCase || inner.kind == ExpressionKind::kSimpleCase)
      return "case";
    if (inner.kind == ExpressionKind::kCast) return "cast";
    std::string name = to_lower(unquote_token(cursor_.get_token(inner.token_index)));
    if (inner.kind == ExpressionKind::kOperator &&
        cursor_.get_token(inner.token_index).is_any({"+", "-", "*", "/", "%", "||"}))
      return name;
    if (inner.kind != ExpressionKind::kFunction) return "";
    if (inner.operands.size() == 1 && parse_written_type(name).type != Type::kUnknown) return "cast";
    return name == "btrim" ? "trim" : name.substr(name.starts_with(kLoweredCallPrefix) ? 1 : 0);
  }

  // `expression` equals no key and contains none but columns. If it is another spelling of a key, computing
  // it from those columns would be wrong in a set that has the key without them.
  void check_other_spelling(Expression& expression) const {
    const std::vector<size_t> columns = list_columns(expression);
    if (sets_.size() == 1 || columns.empty() || skip_parentheses(expression).kind == ExpressionKind::kColumn)
      return;
    for (Expression* key : keys_) {
      const auto lacks_column = [&](const std::set<size_t>& members) {
        return members.contains(find_key(*key)) && std::ranges::any_of(columns, [&](size_t column) {
                 return !members.contains(find_key(column));
               });
      };
      if (key->get_type() == expression.get_type() && get_form(*key) == get_form(expression) &&
          list_columns(*key) == columns && std::ranges::any_of(sets_, lacks_column))
        cursor_.throw_unsupported(expression.range.begin,
                                  "an expression that resembles a key of a grouping set",
                                  "Spell it like the key, or compute it in a subquery.");
    }
  }

  // Returns the number of keys if no key has `identity`.
  size_t find_key(size_t identity) const {
    return std::ranges::find(keys_, identity, [&](Expression* key) { return get_identity(*key, cursor_); }) -
           keys_.begin();
  }

  size_t find_key(Expression& expression) const {
    const auto key = std::ranges::find(keys_, &expression);
    if (key != keys_.end()) return key - keys_.begin();
    const size_t index = find_key(get_identity(expression, cursor_));
    if (index < keys_.size() || !has_name(cursor_.get_text(expression.range), "SELECT")) return index;
    // The identity of a subquery is that of its tokens.
    return std::ranges::find(keys_, format_spelling(expression),
                             [&](const Expression* other) { return format_spelling(*other); }) -
           keys_.begin();
  }

  bool is_output(const Expression* expression) const {
    return std::ranges::count(scope_.outputs, expression, &OutputColumn::expression) != 0;
  }

  // Whether each set has the whole primary key of `source`.
  bool has_grouped_primary_key(const Source& source) const {
    return std::ranges::any_of(source.columns, &ResolvedColumn::is_key) &&
           std::ranges::all_of(source.columns, [&](const ResolvedColumn& column) {
             return !column.is_key || std::ranges::all_of(sets_, [&](const std::set<size_t>& members) {
               return members.contains(find_key(column.get_identity()));
             });
           });
  }

  // Returns the reference to a further column of the union, which each branch computes by `text`.
  std::string add_aggregate(std::string text) {
    aggregates_.push_back(std::move(text));
    return format_column(keys_.size() + aggregates_.size());
  }

  std::string format_key(size_t identity, uint32_t token_index) {
    const size_t index = find_key(identity);
    for (const ColumnUse& use : scope_.progress.grouped_uses) {
      if (index == keys_.size() && use.column->get_identity() == identity &&
          has_grouped_primary_key(*use.source))
        return add_aggregate(quote_identifier(use.source->name) + "." + quote_identifier(use.column->name));
    }
    if (index == keys_.size())
      cursor_.throw_error(token_index, sqlstate::kGroupingError,
                          "column must appear in the GROUP BY clause or be used in an aggregate function");
    return format_column(1 + index);
  }

  std::string format_grouping_call(Expression& call) const {
    std::string text = "CASE " + format_column(0);
    for (size_t set_index = 0; set_index < sets_.size(); ++set_index) {
      uint32_t mask = 0;
      for (Expression& argument : call.operands) {
        const size_t index = find_key(argument);
        if (index == keys_.size())
          cursor_.throw_error(
              argument.range.begin, sqlstate::kGroupingError,
              "arguments to GROUPING must be grouping expressions of the associated query level");
        mask = mask << 1 | (sets_[set_index].contains(index) ? 0 : 1);
      }
      text += fmt::format(" WHEN {} THEN {}", set_index, mask);
    }
    return text + " END";
  }

  void substitute_columns(Expression& expression) {
    const bool is_call = expression.kind == ExpressionKind::kFunction;
    if (is_call && std::ranges::count(scope_.progress.aggregate_token_indexes, expression.token_index) != 0) {
      edits_.push_back({expression.range, add_aggregate(std::string(cursor_.get_text(expression.range)))});
    } else if (is_call && cursor_.get_token(expression.token_index).is("GROUPING")) {
      edits_.push_back({expression.range, format_grouping_call(expression)});
    } else if (const size_t index = find_key(expression);
               index < keys_.size() &&
               (expression.kind != ExpressionKind::kLiteral || keys_[index] == &expression)) {
      edits_.push_back({expression.range, format_column(1 + index)});
      if (skip_parentheses(expression).kind != ExpressionKind::kColumn) ++computed_key_count_;
    } else {
      const size_t earlier_count = computed_key_count_;
      for (Expression* child : list_children_and_arguments(expression)) substitute_columns(*child);
      if (computed_key_count_ == earlier_count) check_other_spelling(expression);
    }
  }

  void substitute_in_subqueries() {
    if (aggregates_.size() != scope_.progress.aggregate_count)
      cursor_.throw_unsupported(block_.range.begin,
                                "an aggregate of a query with grouping sets inside a subquery");
    for (const ColumnUse& use : scope_.progress.grouped_uses) {
      const auto contains_use = [&](const SourceEdit& edit) {
        return edit.range.begin <= use.token_index && use.token_index < edit.range.end;
      };
      if (use.token_index >= cursor_.get_token_count() || std::ranges::any_of(edits_, contains_use)) continue;
      uint32_t end = use.token_index + 1;
      while (cursor_.get_token(end).is(".")) end += 2;
      // A whole row is one reference that uses every column of its table.
      const Token& name = cursor_.get_token(end - 1);
      if (!use.column->is_row_value && !equals_ignoring_case(unquote_token(name), use.column->name) &&
          (name.is("*") || equals_ignoring_case(unquote_token(name), use.source->name)))
        cursor_.throw_unsupported(
            use.token_index, "a whole row beside grouping sets, or beside GROUP BY and a set-returning call,",
            "List its columns.");
      edits_.push_back({{use.token_index, end}, format_key(use.column->get_identity(), use.token_index)});
    }
  }

  std::string format_branch(size_t set_index, const std::set<size_t>& members) const {
    std::string text = fmt::format("SELECT {}", set_index);
    std::vector<size_t> positions;
    for (size_t index = 0; index < keys_.size(); ++index) {
      text.append(", ").append(members.contains(index) ? cursor_.get_text(keys_[index]->range) : "NULL");
      if (members.contains(index)) positions.push_back(index + 2);
    }
    for (const std::string_view aggregate : aggregates_) text.append(", ").append(aggregate);
    // The count makes one group of the empty set.
    return text + fmt::format(", count(*) {} {}{}", cursor_.get_text(block_.source_range),
                              positions.empty() ? "" : "GROUP BY ", fmt::join(positions, ", "));
  }

  std::string format_union() const {
    std::vector<std::string> branches;
    // A first branch with all keys gives the NULLs of the others their types.
    if (sets_.front().size() != keys_.size()) {
      std::set<size_t> all_keys;
      while (all_keys.size() < keys_.size()) all_keys.insert(all_keys.size());
      branches.push_back(fmt::format("({} LIMIT 0)", format_branch(0, all_keys)));
    }
    for (size_t index = 0; index < sets_.size(); ++index)
      branches.push_back(format_branch(index, sets_[index]));
    return fmt::to_string(fmt::join(branches, " UNION ALL "));
  }

  const Scope& scope_;
  QueryBlock& block_;
  const TokenCursor& cursor_;
  std::string alias_ = "quorate_groups";
  std::map<uint32_t, size_t> column_identities_;  // By the token index of each reference.
  size_t computed_key_count_ = 0;                 // The substituted keys that are not columns.
  std::vector<Expression*> keys_;
  std::vector<std::set<size_t>> sets_;  // Each holds indexes of `keys_`.
  std::vector<std::string> aggregates_;
  std::vector<SourceEdit> edits_;
};

}  // namespace

void lower_grouping_sets(const Scope& scope, std::span<Expression* const> keys, bool has_own_ordering,
                         const TokenCursor& cursor) {
  GroupingSetLowering(scope, keys, cursor).lower_block(has_own_ordering);
}

}  // namespace quorate::sql
