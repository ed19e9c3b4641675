#include <fmt/format.h>

#include <set>

#include "base/sqlstate.h"
#include "dialect/lower/lowerings.h"
#include "dialect/resolve/grouping.h"
#include "dialect/syntax/ascii.h"

namespace quorate::sql {

std::string format_lowered_column(size_t index) {
  return fmt::format("quorate_{}", index + 1);
}

std::string format_lowered_columns(size_t count) {
  std::string text;
  for (size_t index = 0; index < count; ++index)
    text.append(index == 0 ? "" : ", ").append(format_lowered_column(index));
  return text;
}

namespace {

// A query block without ORDER BY as the subquery quorate_distinct, with further columns for keys.
class KeyedSubquery {
 public:
  KeyedSubquery(const Scope& scope, const TokenCursor& cursor)
      : scope_(scope), block_(*scope.block), cursor_(cursor) {
    for (const OutputColumn& output : scope.outputs)
      identities_.push_back(get_identity(*output.expression, cursor));
  }

  // The select list around the subquery. Call it once, after add_key for all `keys`, and before format_table.
  // An untyped value moves there, so that a set operation can still type it, unless a grouping set may make
  // it NULL. With `moves_set_calls`, so does each set-returning call.
  std::string format_items(std::span<Expression* const> keys, bool moves_set_calls) {
    std::vector<std::string> items;
    for (const OutputColumn& output : scope_.outputs) {
      Expression& value = *output.expression;
      std::string text = format_lowered_column(items.size());
      const bool is_key = std::ranges::any_of(
          keys, [&](Expression* key) { return get_identity(*key, cursor_) == get_identity(value, cursor_); });
      if (output.item->expression && !is_key &&
          ((may_be_untyped(value, cursor_) && !block_.is_distinct && !may_be_grouping_key(output)) ||
           (moves_set_calls && has_set_call(value)))) {
        std::vector<SourceEdit> edits;
        add_operands(value, edits);
        text = apply_edits(cursor_, value.range, std::move(edits));
        item_edits_.push_back({output.item->range, "NULL AS " + quote_identifier(output.name)});
      }
      items.push_back(text + " AS " + quote_identifier(output.name));
    }
    return fmt::to_string(fmt::join(items, ", "));
  }

  bool has_set_call(const Expression& value) const {
    return std::ranges::any_of(scope_.progress.set_call_token_indexes, [&](uint32_t index) {
      return value.range.begin <= index && index < value.range.end;
    });
  }

  // Returns the reference to the key's column.
  std::string add_key(Expression* key) {
    const size_t identity = get_identity(*key, cursor_);
    const size_t index = std::ranges::find(identities_, identity) - identities_.begin();
    if (index == identities_.size()) {
      identities_.push_back(identity);
      added_items_.append(", ").append(cursor_.get_text(key->range));
    }
    return "quorate_distinct." + format_lowered_column(index);
  }

  std::string format_term(const std::string& column, const OrderingTerm& term) const {
    return fmt::format("{} {}", column, cursor_.get_text({term.expression.range.end, term.range.end}));
  }

  std::string format_table() const {
    const TokenRange items{block_.items.front().range.begin, block_.items.back().range.end};
    return fmt::format("(SELECT {}{}{} {}) AS quorate_distinct ({})", block_.is_distinct ? "DISTINCT " : "",
                       apply_edits(cursor_, items, item_edits_), added_items_,
                       cursor_.get_text({items.end, block_.range.end}),
                       format_lowered_columns(identities_.size()));
  }

 private:
  // Whether a grouping set may name the constant `output`, by its position, its alias or its value.
  bool may_be_grouping_key(const OutputColumn& output) const {
    return !block_.grouping_sets.empty() && std::ranges::any_of(block_.terms, [&](const Expression& term) {
      const Expression& key = skip_parentheses(term);
      return key.kind == ExpressionKind::kLiteral || key.kind == ExpressionKind::kParameter ||
             (key.kind == ExpressionKind::kColumn &&
              equals_ignoring_case(unquote_token(cursor_.get_token(key.token_index)), output.name));
    });
  }

  // Makes a column of each largest part of `value` that has no set-returning call.
  void add_operands(Expression& value, std::vector<SourceEdit>& edits) {
    if (has_set_call(value)) {
      for (Expression* child : list_children(value)) add_operands(*child, edits);
    } else if (value.kind != ExpressionKind::kLiteral && !may_be_untyped(value, cursor_)) {
      edits.push_back({value.range, add_key(&value)});
    }
  }

  const Scope& scope_;
  const QueryBlock& block_;
  const TokenCursor& cursor_;
  std::vector<size_t> identities_;  // Of the columns.
  std::string added_items_;
  std::vector<SourceEdit> item_edits_;
};

}  // namespace

void lower_ties(const Scope& scope, std::span<Expression* const> ordering_keys, uint32_t end_index,
                const TokenCursor& cursor) {
  const QueryBlock& block = *scope.block;
  KeyedSubquery subquery(scope, cursor);
  std::vector<std::string> ordering;
  ordering.reserve(ordering_keys.size());
  for (size_t index = 0; index < ordering_keys.size(); ++index)
    ordering.push_back(
        subquery.format_term(subquery.add_key(ordering_keys[index]), block.ordering_terms[index]));
  const std::string_view count = block.limit ? cursor.get_text(block.limit->range) : "1";
  const std::string_view offset = block.offset ? cursor.get_text(block.offset->range) : "0";
  if (equals_ignoring_case(count, "NULL"))
    cursor.throw_error(block.limit->range.begin, sqlstate::kInvalidRowCountInLimitClause,
                       "row count cannot be null in FETCH FIRST ... WITH TIES clause");
  const std::string items = subquery.format_items(ordering_keys, /*moves_set_calls=*/false);
  restart_translation(
      cursor,
      {{{block.range.begin, end_index},
        fmt::format(
            R"(SELECT {0} FROM (SELECT *, rank() OVER (ORDER BY {1}) AS quorate_rank FROM {2}) AS quorate_distinct )"
            R"(WHERE "?is_within_limit"(quorate_rank - coalesce(CAST({4} AS bigint), 0), CAST({3} AS bigint)) ORDER BY {1} OFFSET {4})",
            items, fmt::join(ordering, ", "), subquery.format_table(), count, offset)}});
}

void lower_distinct_on(const Scope& scope, std::span<Expression* const> distinct_keys,
                       std::span<Expression* const> ordering_keys, const TokenCursor& cursor) {
  const QueryBlock& block = *scope.block;
  KeyedSubquery subquery(scope, cursor);
  const auto add_column = [&](Expression* key) { return subquery.add_key(key); };
  std::vector<std::string> partition;
  std::ranges::transform(distinct_keys, std::back_inserter(partition), add_column);
  std::set<std::string> unsorted_keys(partition.begin(), partition.end());
  std::vector<std::string> ordering;
  bool has_other_key = false;
  for (size_t index = 0; index < ordering_keys.size(); ++index) {
    const OrderingTerm& term = block.ordering_terms[index];
    const std::string column = add_column(ordering_keys[index]);
    has_other_key |= std::ranges::count(partition, column) == 0;
    if (has_other_key && !unsorted_keys.empty())
      cursor.throw_error(term.range.begin, sqlstate::kInvalidColumnReference,
                         "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    unsorted_keys.erase(column);
    ordering.push_back(subquery.format_term(column, term));
  }
  std::ranges::copy_if(partition, std::back_inserter(ordering),
                       [&](const std::string& column) { return unsorted_keys.erase(column) != 0; });
  // Without ORDER BY, PostgreSQL returns the rows in the order of the keys, and applications rely on it.
  const std::string inner_ordering =
      ordering_keys.empty() ? fmt::format(" ORDER BY {}", fmt::join(ordering, ", ")) : "";
  // After ORDER BY, PostgreSQL expands the set-returning calls last, unless a key has one.
  std::vector<Expression*> keys(distinct_keys.begin(), distinct_keys.end());
  keys.insert(keys.end(), ordering_keys.begin(), ordering_keys.end());
  const bool moves_set_calls =
      !ordering_keys.empty() && !scope.progress.set_call_token_indexes.empty() &&
      std::ranges::none_of(keys, [&](const Expression* key) { return subquery.has_set_call(*key); });
  if (moves_set_calls && !block.terms.empty())
    cursor.throw_unsupported(block.range.begin, "a set-returning function beside DISTINCT ON and GROUP BY",
                             "Call it in an enclosing query.");
  const std::string items = subquery.format_items(keys, moves_set_calls);
  std::string text = fmt::format(
      "SELECT {} FROM (SELECT *, row_number() OVER (PARTITION BY {} ORDER BY {}) AS quorate_rank FROM {}{}) "
      "AS quorate_distinct WHERE quorate_rank = 1",
      items, fmt::join(partition, ", "), fmt::join(ordering, ", "), subquery.format_table(), inner_ordering);
  if (ordering_keys.empty()) restart_translation(cursor, {{block.range, text}});
  text += fmt::format(" ORDER BY {}", fmt::join(ordering, ", "));
  restart_translation(cursor, {{{block.range.begin, block.ordering_terms.back().range.end}, text}});
}

}  // namespace quorate::sql
