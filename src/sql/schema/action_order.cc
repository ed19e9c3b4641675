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
  kKeyBeforeNewColumns,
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
  // The foreign key of a new column is checked at once, so it needs the new keys of the other columns.
  std::set<std::string> new_columns;
  bool has_new_reference = false;
  for (const Action& action : actions) {
    if (action.phase != Phase::kNewColumn) continue;
    new_columns.insert(to_lower(action.changed_column));
    has_new_reference |= has_name(cursor.get_text(action.range), "REFERENCES");
  }
  for (Action& action : actions) {
    if (has_new_reference && action.phase == Phase::kKey &&
        !has_token(cursor.get_text(action.range), [&](const Token& token, const Token&) {
          return new_columns.contains(to_lower(unquote_token(token)));
        }))
      action.phase = Phase::kKeyBeforeNewColumns;
  }
  // A table needs a column.
  const bool drops_all = std::cmp_greater_equal(std::ranges::count_if(actions, drops_column), column_count);
  for (Action& action : actions) {
    const std::vector<const Action*>& own_readers = readers[to_lower(action.changed_column)];
    if (drops_column(action) && (drops_all || !own_readers.empty()))
      action.phase = drops_all ? Phase::kDropAfterNewColumns : Phase::kDropAfterTypes;
    if (!own_readers.empty() && own_readers.back() > &action &&
        (action.phase == Phase::kType || has_rename)) {
      cursor.throw_unsupported(own_readers.back()->range.begin,
                               "reading a column that an earlier action drops or converts",
                               "Put this action first, or use a statement for each.");
    }
  }
  // PostgreSQL takes no RENAME beside other actions, whose names would depend on the order.
  std::multimap<Phase, TokenRange> ordered;
  for (const Action& action : actions)
    ordered.emplace(has_rename ? Phase::kOther : action.phase, action.range);
  std::vector<TokenRange> ranges;
  ranges.reserve(ordered.size());
  for (const auto& [phase, range] : ordered) ranges.push_back(range);
  return ranges;
}

}  // namespace quorate::sql
