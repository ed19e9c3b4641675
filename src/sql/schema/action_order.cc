#include "sql/schema/action_order.h"

#include "dialect/catalog/source_names.h"
#include "dialect/catalog/source_text.h"
#include "dialect/syntax/statement.h"
#include "dialect/syntax/table_names.h"

namespace quorate::sql {
namespace {

enum class Phase : uint8_t {
  kDrop,
  kType,
  kDropAfterTypes,
  kNewColumn,
  kDropAfterNewColumns,
  kNotNull,
  kKey,
  kConstraint,
  kOther,
};

struct Action {
  TokenRange range;
  Phase phase = Phase::kOther;
  uint32_t rank = 0;           // Orders the actions of one phase, before their written order does.
  std::string changed_column;  // The one that it adds, drops or converts.
  std::string conversion;      // The new value of that column.
};

Phase read_column_action(TokenCursor& cursor, Action& action) {
  cursor.accept_token("COLUMN");
  const std::string column = cursor.read_name();
  if (cursor.accept_token("DROP")) return Phase::kDrop;
  if (cursor.accept_sequence({"SET", "NOT"})) return Phase::kNotNull;
  if (cursor.accept_sequence({"SET", "DEFAULT"}) || cursor.accept_token("ADD")) return Phase::kConstraint;
  if (!cursor.accept_token("TYPE") && !cursor.accept_sequence({"SET", "DATA", "TYPE"})) return Phase::kOther;
  skip_terms_until(cursor, {",", "USING"});
  action.changed_column = column;
  action.conversion = cursor.accept_token("USING")
                          ? std::string(cursor.get_text(skip_terms_until(cursor, {","})))
                          : quote_identifier(column);
  return Phase::kType;
}

Phase read_action(TokenCursor& cursor, Action& action) {
  if (cursor.accept_token("DROP")) {
    if (cursor.accept_token("CONSTRAINT")) return Phase::kDrop;
    cursor.accept_token("COLUMN");
    cursor.accept_sequence({"IF", "EXISTS"});
    action.changed_column = cursor.read_name();
    return Phase::kDrop;
  }
  if (cursor.accept_token("ADD")) {
    const Token& keyword = cursor.peek_token(cursor.peek_token().is("CONSTRAINT") ? 2 : 0);
    if (keyword.is_any({"PRIMARY", "UNIQUE"})) return Phase::kKey;
    if (keyword.is_any({"CHECK", "FOREIGN"})) return Phase::kConstraint;
    cursor.accept_token("COLUMN");
    cursor.accept_sequence({"IF", "NOT", "EXISTS"});
    action.changed_column = cursor.read_name();
    return Phase::kNewColumn;
  }
  return cursor.accept_token("ALTER") && !cursor.peek_token().is("CONSTRAINT")
             ? read_column_action(cursor, action)
             : Phase::kOther;
}

// The foreign key of a new column is checked at once. So each new key then directly follows its own columns.
void advance_keys(const TokenCursor& cursor, std::span<Action> actions) {
  std::map<std::string, uint32_t> column_ends;
  bool has_new_reference = false;
  for (Action& action : actions) {
    if (action.phase != Phase::kNewColumn) continue;
    action.rank = action.range.begin;
    column_ends[to_lower(action.changed_column)] = action.range.end;
    has_new_reference |= has_name(cursor.get_text(action.range), "REFERENCES");
  }
  for (Action& action : actions) {
    if (!has_new_reference || action.phase != Phase::kKey) continue;
    action.phase = Phase::kNewColumn;
    bool is_in_list = false;
    for (uint32_t index = action.range.begin; index < action.range.end; ++index) {
      const Token& token = cursor.get_token(index);
      is_in_list |= token.is("(");
      if (const auto found = column_ends.find(to_lower(unquote_token(token)));
          is_in_list && found != column_ends.end())
        action.rank = std::max(action.rank, found->second);
    }
  }
}

}  // namespace

std::vector<TokenRange> order_table_actions(TokenCursor cursor, size_t column_count) {
  std::vector<Action> actions;
  bool has_rename = false;
  do {
    const uint32_t begin = cursor.get_index();
    has_rename |= cursor.peek_token().is("RENAME");
    Action& action = actions.emplace_back();
    action.phase = read_action(cursor, action);
    skip_terms_until(cursor, {","});
    action.range = cursor.get_range_from(begin);
  } while (cursor.accept_token(","));
  cursor.expect_end();
  if (actions.size() == 1) return {actions.front().range};

  const auto drops_column = [](const Action& action) {
    return action.phase == Phase::kDrop && !action.changed_column.empty();
  };
  // In PostgreSQL each USING reads the original row, whereas the actions here run one after the other.
  std::map<std::string, std::vector<const Action*>> readers;
  for (const Action& action : actions) {
    const TokenCursor conversion(action.conversion);
    const ParsedNames names = parse_names(conversion, TextSyntax::kExpressions);
    for (const ReferenceUse& use : names.columns)
      readers[to_lower(unquote_token(conversion.get_token(use.range.end - 1)))].push_back(&action);
  }
  std::set<std::string> new_columns;
  for (const Action& action : actions) {
    if (action.phase == Phase::kNewColumn) new_columns.insert(to_lower(action.changed_column));
  }
  advance_keys(cursor, actions);
  // A table needs a column. The count includes those that DROP COLUMN IF EXISTS does not find.
  const bool may_drop_all =
      std::cmp_greater_equal(std::ranges::count_if(actions, drops_column), column_count);
  for (Action& action : actions) {
    const std::vector<const Action*>& own_readers = readers[to_lower(action.changed_column)];
    if (drops_column(action) && !own_readers.empty()) action.phase = Phase::kDropAfterTypes;
    if (drops_column(action) && may_drop_all && !new_columns.contains(to_lower(action.changed_column)))
      action.phase = Phase::kDropAfterNewColumns;
    if (!own_readers.empty() && own_readers.back() > &action &&
        (action.phase == Phase::kType || has_rename)) {
      cursor.throw_unsupported(own_readers.back()->range.begin,
                               "reading a column that an earlier action drops or converts",
                               "Put this action first, or use a statement for each.");
    }
  }
  // PostgreSQL takes no RENAME beside other actions, whose names would depend on the order.
  std::multimap<std::pair<Phase, uint32_t>, TokenRange> ordered;
  for (const Action& action : actions)
    ordered.emplace(has_rename ? std::pair(Phase::kOther, 0U) : std::pair(action.phase, action.rank),
                    action.range);
  std::vector<TokenRange> ranges;
  ranges.reserve(ordered.size());
  for (const auto& [position, range] : ordered) ranges.push_back(range);
  return ranges;
}

}  // namespace quorate::sql
