// Translates FOR UPDATE and FOR SHARE. The query gets a column with the key of each locked table, and a query
// around it passes each finished row to quorate_lock_row. See sql/locks/lock_functions.h.
#include <fmt/ranges.h>

#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/resolver.h"
#include "dialect/syntax/table_lock.h"

namespace quorate::sql {
namespace {

struct FromItem {
  TableReference& table;
  bool is_nullable = false;

  std::string get_name() const { return table.get_visible_name(); }
};

void list_from_items(TableReference& table, bool is_nullable, std::vector<FromItem>& items) {
  if (table.join == nullptr || !table.alias.empty()) return items.push_back({table, is_nullable});
  list_from_items(table.join->left, is_nullable || table.join->preserves_right, items);
  list_from_items(table.join->right, is_nullable || table.join->preserves_left, items);
}

std::vector<FromItem> list_from_items(QueryBlock& block) {
  std::vector<FromItem> items;
  for (TableReference& table : block.tables) list_from_items(table, /*is_nullable=*/false, items);
  return items;
}

// The strongest of the clauses that apply to `item`, without a list of tables.
std::optional<LockingClause> find_clause(const Query& query, const FromItem& item) {
  std::optional<LockingClause> merged;
  const auto is_item = [&](const std::string& name) { return equals_ignoring_case(name, item.get_name()); };
  for (const LockingClause& clause : query.locking_clauses) {
    if (!clause.table_names.empty() && std::ranges::none_of(clause.table_names, is_item)) continue;
    if (!merged) merged = {clause.mode, clause.wait, {}, clause.token_index};
    merged->mode = std::max(merged->mode, clause.mode);
    merged->wait = std::max(merged->wait, clause.wait);
  }
  return merged;
}

std::string format_row_key(const Source& source, const Table& table) {
  std::vector<std::string> key;
  for (size_t index = 0; index < table.columns.size(); ++index) {
    if (table.columns[index].is_key) key.push_back(source.format_reference(source.columns[index]));
  }
  if (key.empty()) key.push_back(source.format_reference({.name = "_rowid_"}));
  return fmt::format("quorate_row_key({})", fmt::join(key, ", "));
}

}  // namespace

// Call before the FROM clause of `query` is resolved.
void Resolver::pass_locking_clauses_down(Query& query) {
  if (query.locking_clauses.empty() || is_stored_) return;
  const std::vector<FromItem> items = list_from_items(query.blocks.front());
  for (const LockingClause& clause : query.locking_clauses) {
    for (const std::string& name : clause.table_names) {
      if (std::ranges::any_of(
              items, [&](const FromItem& item) { return equals_ignoring_case(name, item.get_name()); }))
        continue;
      cursor_.throw_error(
          clause.token_index, sqlstate::kUndefinedTable,
          fmt::format("relation {} in FOR UPDATE or FOR SHARE clause not found in FROM clause",
                      quote_for_message(name)));
    }
  }
  for (const FromItem& item : items) {
    const std::optional<LockingClause> clause = find_clause(query, item);
    if (clause && item.table.query != nullptr) item.table.query->locking_clauses.push_back(*clause);
  }
}

// `scope` is that of the one block of `query`.
std::vector<Resolver::LockedTable> Resolver::list_locked_tables(Query& query, const Scope& scope) {
  std::vector<LockedTable> locked_tables;
  if (query.locking_clauses.empty() || is_stored_) return locked_tables;
  for (const FromItem& item : list_from_items(query.blocks.front())) {
    const TableReference& table = item.table;
    const std::optional<LockingClause> clause = find_clause(query, item);
    if (!clause) continue;
    if (table.join != nullptr)
      cursor_.throw_unsupported(clause->token_index, "FOR UPDATE or FOR SHARE of a join with an alias");
    const bool is_user_schema = table.schema != "pg_catalog" && table.schema != "information_schema";
    const bool is_common_table = table.schema.empty() && scope.has_common_table(table.name);
    const Table* definition = table.query == nullptr && table.arguments.empty() && table.calls.empty() &&
                                      is_user_schema && !is_common_table
                                  ? context_.schema.find_table(table.name)
                                  : nullptr;
    if (item.is_nullable && (definition != nullptr || table.query != nullptr)) {
      cursor_.throw_error(clause->token_index, sqlstate::kFeatureNotSupported,
                          "FOR UPDATE or FOR SHARE cannot be applied to the nullable side of an outer join");
    }
    if (definition == nullptr) continue;
    if (!definition->view_sql.empty()) {
      cursor_.throw_unsupported(clause->token_index, "FOR UPDATE or FOR SHARE of a view",
                                "Lock the rows of its table.");
    }
    context_.accesses.push_back({definition->name, kUpdate, kAnyColumn});
    locked_tables.push_back({to_lower(definition->name), clause->mode, clause->wait,
                             format_row_key(*scope.find_source(item.get_name()), *definition),
                             context_.schema.find_table_oid(definition->name)});
  }
  return locked_tables;
}

bool Resolver::QueryResult::skips_locked_rows() const {
  return std::ranges::count(locked_tables, LockWait::kSkip, &LockedTable::wait) != 0;
}

// The translation is a query that returns no row.
void Resolver::translate_table_lock() {
  const LockStatement lock = read_lock_statement(cursor_);
  std::string arguments = std::to_string(fmt::underlying(lock.wait));
  for (const TokenRange range : lock.name_ranges) {
    cursor_.set_index(range.begin);
    const Table& table = get_table(parser_.parse_table_name());
    const int64_t oid = context_.schema.find_table_oid(table.name);
    if (oid == 0) cursor_.throw_unsupported(range.begin, "LOCK TABLE of a view", "Lock its tables.");
    context_.accesses.push_back({table.name, kUpdate});
    arguments += fmt::format(", {}, {}, {}, {}", quote_literal(to_lower(table.name)), oid,
                             fmt::underlying(lock.mode.value()), kTableLockKey);
  }
  rewriter_.overwrite_range({0, cursor_.get_token_count()},
                            fmt::format("SELECT 1 WHERE NOT quorate_lock_row({})", arguments));
}

// The columns of `result` must have their sql_name in the translation.
void Resolver::apply_row_locks(const Query& query, const QueryResult& result) {
  const QueryBlock& block = query.blocks.front();
  std::string key_items;
  // One call for each policy. A row that is skipped must neither wait nor fail for its other tables.
  std::string condition;
  for (const LockWait wait : {LockWait::kWait, LockWait::kNoWait, LockWait::kSkip}) {
    std::string arguments;
    for (size_t index = 0; index < result.locked_tables.size(); ++index) {
      const LockedTable& table = result.locked_tables[index];
      if (table.wait != wait) continue;
      key_items += fmt::format(", {} AS quorate_lock_key_{} ", table.key, index);
      arguments += fmt::format(", {}, {}, {}, quorate_lock_key_{}", quote_literal(table.name), table.oid,
                               fmt::underlying(table.mode), index);
    }
    if (arguments.empty()) continue;
    const std::string call = fmt::format("quorate_lock_row({}{})", fmt::underlying(wait), arguments);
    condition = condition.empty() ? call : fmt::format("CASE WHEN {} THEN {} END", call, condition);
  }
  const uint32_t from_index = block.items.empty() ? block.range.begin + 1 : block.items.back().range.end;
  rewriter_.wrap_range({from_index, from_index + 1}, key_items, "");

  std::vector<std::string> items;
  for (const ResolvedColumn& column : result.columns)
    items.push_back(block.items.empty() ? "1" : quote_identifier(column.sql_name));
  // A skipped row must not count toward LIMIT, so the outer query keeps that clause. Either LIMIT keeps
  // SQLite from merging the two queries, after which it could lock a row before it has tested or sorted it.
  const bool has_inner_limit = query.has_limit_clause && !result.skips_locked_rows();
  const uint32_t order_end =
      block.ordering_terms.empty() ? block.range.end : block.ordering_terms.back().range.end;
  rewriter_.wrap_range({block.range.begin, has_inner_limit ? query.range.end : order_end},
                       fmt::format("SELECT {} FROM (", fmt::join(items, ", ")),
                       fmt::format("{}) WHERE {} ", has_inner_limit ? "" : " LIMIT -1 OFFSET 0", condition));
}

}  // namespace quorate::sql
