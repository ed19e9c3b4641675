#include "sql/schema/alteration_check.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/table_names.h"
#include "dialect/syntax/token_cursor.h"
#include "dialect/translator.h"
#include "sql/schema/definition_checks.h"

namespace quorate::sql {

AlterationCheck::AlterationCheck(TransactionContext& context, SchemaObject table, std::string_view text)
    : context_(context), table_(std::move(table)), new_table_name_(table_.name) {
  TokenCursor cursor(text);
  const auto read_name = [&] { return unquote_token(cursor.read_token()); };
  cursor.accept_sequence({"ALTER", "TABLE"});
  cursor.accept_sequence({"IF", "EXISTS"});
  do {
    cursor.read_token();
  } while (cursor.accept_token("."));
  const Token& action = cursor.read_token();
  const bool renames_table = cursor.accept_token("TO");
  cursor.accept_token("COLUMN");
  if (!cursor.accept_sequence({"IF", "EXISTS"})) cursor.accept_sequence({"IF", "NOT", "EXISTS"});
  const bool was_quoted = cursor.peek_token().kind != TokenKind::kWord;
  const std::string name = read_name();
  if (renames_table) {
    new_table_name_ = name;
  } else if (cursor.accept_token("TO")) {
    old_column_name_ = name;
    const bool is_quoted = cursor.peek_token().kind != TokenKind::kWord;
    new_column_name_ = read_name();
    if ((is_quoted ? new_column_name_ : to_lower(new_column_name_)) == (was_quoted ? name : to_lower(name)) &&
        find_by_name(context.schema.find_table(table_.name)->columns, name) != nullptr) {
      throw SqlException(sqlstate::kDuplicateColumn,
                         fmt::format(R"(column "{}" of relation "{}" already exists)", name, table_.name));
    }
  } else if (action.is("ADD")) {
    new_column_name_ = name;
  }
  // A new name can capture only an equal one.
  const std::string& critical_name = action.is("DROP") ? table_.name
                                     : renames_table   ? name
                                                       : new_column_name_;
  // A stored definition qualifies each column, but a new column can still capture its rowid.
  const bool needs_tables =
      action.is("DROP") || Token{.text = new_column_name_}.is_any({"rowid", "oid", "_rowid_"});
  for (SchemaObject& object : context.schema.list_objects()) {
    if (action.is("ADD") && object.type == "trigger" && mentions_name(object, table_.name) &&
        !has_outdated_insert(context.schema, object)) {
      triggers_.push_back(object);
    }
    if (!mentions_name(object, critical_name) && !(renames_table && mentions_name(object, table_.name)))
      continue;
    if (auto accesses = find_column_accesses(context, object, needs_tables))
      dependents_.push_back({std::move(object), std::move(*accesses)});
  }
  if (action.is("DROP")) check_dropped_column(name);
}

void AlterationCheck::check_dropped_column(const std::string& column) const {
  const TableColumn* definition = find_by_name(context_.schema.find_table(table_.name)->columns, column);
  if (definition == nullptr) return;
  const std::string change = fmt::format(R"(drop column "{}" of table "{}")", column, table_.name);
  const auto is_column = [&](const ColumnAccess& access) {
    return access.table == table_.name && access.column == definition->name;
  };
  for (const auto& [object, accesses] : dependents_) {
    const TriggerTargets targets = find_trigger_targets(object, table_.name);
    if (targets.columns.contains(to_lower(column)) ||
        (targets.has_positional_insert && !definition->is_generated))
      throw_dependent_error(change, object.type, object.name);
    const auto access = std::ranges::find_if(accesses, is_column);
    if (access == accesses.end()) continue;
    // It may belong to a view that `object` reads, or to a trigger that it fires.
    const std::vector<SchemaObject> objects = context_.schema.list_objects();
    const SchemaObject* owner = find_by_name(objects, access->owner);
    const SchemaObject& dependent = owner != nullptr && mentions_name(*owner, table_.name) ? *owner : object;
    throw_dependent_error(change, dependent.type, dependent.name);
  }
}

std::optional<std::vector<ColumnAccess>> AlterationCheck::list_later_accesses(
    const Dependent& dependent) const {
  SchemaObject object = dependent.object;
  if (equals_ignoring_case(object.table_name, table_.name)) object.table_name = new_table_name_;
  std::optional<std::vector<ColumnAccess>> accesses = find_column_accesses(context_, object);
  if (!accesses) return std::nullopt;
  for (ColumnAccess& access : *accesses) {
    if (!equals_ignoring_case(access.table, new_table_name_)) continue;
    access.table = table_.name;
    if (equals_ignoring_case(access.column, new_column_name_)) access.column = old_column_name_;
  }
  // A trigger's * reads an added column too. A captured name shows as a missing access.
  std::erase_if(*accesses, [](const ColumnAccess& access) { return access.column.empty(); });
  return accesses;
}

void AlterationCheck::check_result() const {
  if (new_column_name_.empty() && new_table_name_ == table_.name) return;
  for (const SchemaObject& trigger : triggers_) {
    if ((trigger.sql.find(kComparedStarComment) != std::string::npos &&
         list_source_names(trigger.sql).contains(to_lower(table_.name))) ||
        has_outdated_insert(context_.schema, trigger))
      throw_changed_meaning(trigger);
  }
  const auto is_same = [](const ColumnAccess& left, const ColumnAccess& right) {
    return equals_ignoring_case(left.table, right.table) && equals_ignoring_case(left.column, right.column);
  };
  for (const Dependent& dependent : dependents_) {
    const std::optional<std::vector<ColumnAccess>> accesses = list_later_accesses(dependent);
    if (!accesses || !std::ranges::equal(*accesses, dependent.accesses, is_same))
      throw_changed_meaning(dependent.object);
  }
}

void AlterationCheck::throw_changed_meaning(const SchemaObject& object) const {
  throw SqlException(Error{
      .sqlstate = kDependentObjectsStillExist,
      .message = fmt::format(R"(the name "{}" would change the meaning of {} "{}")",
                             new_column_name_.empty() ? new_table_name_ : new_column_name_, object.type,
                             object.name),
      .hint =
          fmt::format(R"(Drop {} "{}" first, and create it again afterwards.)", object.type, object.name)});
}

}  // namespace quorate::sql
