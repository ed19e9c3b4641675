#include "dialect/resolve/write_accesses.h"

#include "dialect/resolve/scope.h"

namespace quorate::sql {
namespace {

bool may_read_target(const Write& write, const Table& table, const TokenCursor& cursor) {
  const auto names_target = [&](const Expression& expression) {
    for (uint32_t index = expression.range.begin; index < expression.range.end; ++index) {
      if (!cursor.get_token(index).is_identifier()) continue;
      const std::string name = unquote_token(cursor.get_token(index));
      if (Token{.text = name}.is_any({"rowid", "_rowid_", "oid", "old", "new", "excluded",
                                      write.target.get_visible_name(), table.name}) ||
          find_by_name(table.columns, name) != nullptr)
        return true;
    }
    return false;
  };
  const QueryBlock& block = write.block;
  return !block.tables.empty() || !block.terms.empty() || !block.ordering_terms.empty() ||
         !write.constraint_targets.empty() || std::ranges::any_of(block.conditions, names_target) ||
         std::ranges::any_of(write.assignments, names_target, &Assignment::value) ||
         std::ranges::any_of(block.items, [&](const ResultItem& item) {
           return !item.expression || names_target(*item.expression);
         });
}

}  // namespace

void add_write_accesses(const Write& write, const Table& table, const TokenCursor& cursor,
                        std::vector<RelationAccess>& accesses) {
  const bool inserts = write.source != nullptr || write.has_default_values;
  bool replaces = false;
  const bool updates = !write.assignments.empty();
  // The longest prefix is UPDATE OR REPLACE ONLY.
  for (uint32_t distance = 1; distance <= std::min(write.target.name_range.begin, 2U); ++distance)
    replaces |= cursor.get_token(write.target.name_range.begin - distance).is("REPLACE");
  const auto add_access = [&](bool is_needed, Privilege privilege) {
    if (is_needed) accesses.push_back({table.name, privilege});
  };
  if (!write.merge_clauses.empty()) return;  // Its lowering has a write for each action.
  add_access(write.is_delete || replaces, kDelete);
  add_access(!inserts && !updates && !write.is_delete, kTruncate);
  if (!table.has_column_grants) {
    add_access(inserts, kInsert);
    add_access(updates, kUpdate);
    return add_access(may_read_target(write, table, cursor), kSelect);
  }
  // Each reference to a column adds its own access.
  add_access(!write.constraint_targets.empty(), kSelect);
  if (inserts) accesses.push_back({table.name, kInsert, kAnyColumn});
  for (const std::string& name : write.columns) accesses.push_back({table.name, kInsert, name});
  for (const TableColumn& column : table.columns) {
    if (write.source != nullptr && write.columns.empty())
      accesses.push_back({table.name, kInsert, column.name});
  }
  for (const Assignment& assignment : write.assignments) {
    for (const std::string& name : assignment.columns) accesses.push_back({table.name, kUpdate, name});
  }
}

}  // namespace quorate::sql
