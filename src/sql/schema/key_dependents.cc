#include "sql/schema/key_dependents.h"

#include "base/sqlstate.h"
#include "dialect/catalog/restored_source.h"
#include "dialect/resolve/view_summary.h"
#include "dialect/syntax/table_names.h"
#include "sql/schema/definition_sources.h"
#include "sql/schema/object_drop.h"
#include "sql/schema/table_storage.h"

namespace quorate::sql {
namespace {

using enum ObjectKind;

bool has_keywords(std::string_view sql, std::string_view first, std::string_view second) {
  return has_token(sql,
                   [&](const Token& token, const Token& next) { return token.is(first) && next.is(second); });
}

std::map<std::string, std::vector<std::string>> list_keys(const StoredTable& table) {
  std::map<std::string, std::vector<std::string>> keys;
  for (const StoredConstraint& constraint : table.constraints) {
    if (constraint.is_key()) keys[constraint.name] = constraint.columns;
  }
  return keys;
}

std::vector<std::string> get_primary_columns(const StoredTable& table) {
  return table.find_primary_key() != nullptr ? table.find_primary_key()->columns : std::vector<std::string>();
}

// Whether the primary key has the same positions, and one of its former names is gone. That column may also
// have been replaced, but then no remaining trigger has read it.
bool has_renamed_key(const StoredTable& earlier, const StoredTable& table) {
  const auto list_positions = [](const StoredTable& definition) {
    std::vector<ptrdiff_t> positions;
    for (const std::string& name : get_primary_columns(definition))
      positions.push_back(find_by_name(definition.columns, name) - definition.columns.data());
    return positions;
  };
  return list_positions(earlier) == list_positions(table) &&
         std::ranges::any_of(get_primary_columns(earlier), [&](const std::string& name) {
           return find_by_name(table.columns, name) == nullptr;
         });
}

}  // namespace

void release_grouped_views(TransactionContext& context, const std::string& table, std::string_view change,
                           bool cascades, absl::FunctionRef<void()> drop_key) {
  std::vector<std::pair<SchemaObject, CatalogEntry>> views;
  for (SchemaObject& object : context.schema.list_objects()) {
    if (object.type != "view" || !reads_relation(object, table) || !has_keywords(object.sql, "GROUP", "BY"))
      continue;
    CatalogEntry view = context.schema.get_store().find_entry({kView}, object.name).value();
    if (view.source.empty()) view.source = restore_source(get_view_query(remove_view_summary(object.sql)));
    // Nothing shows that such a view can do without the key, nor that CASCADE may drop it.
    if (!can_translate(context, {}, view)) throw_dependent_error(change, object.type, object.name);
    views.emplace_back(std::move(object), std::move(view));
  }
  drop_key();
  std::erase_if(views, [&](const auto& view) { return can_translate(context, {}, view.second); });
  for (const auto& [object, view] : views) {
    if (!cascades) throw_dependent_error(change, object.type, object.name);
    drop_dependent_object(context, object);
  }
}

void refresh_key_triggers(TransactionContext& context, const StoredTable& earlier) {
  const StoredTable table = load_stored_table(context, earlier.name);
  const std::vector<std::string> earlier_key = get_primary_columns(earlier);
  const bool has_lost_key =
      !earlier_key.empty() && earlier_key != get_primary_columns(table) && !has_renamed_key(earlier, table);
  if (!has_lost_key && list_keys(table) == list_keys(earlier)) return;
  const std::string change = fmt::format(R"(change the keys of table "{}")", table.name);
  for (const SchemaObject& object : context.schema.list_objects()) {
    if (object.type != "trigger" || !mentions_name(object, table.name)) continue;
    const CatalogEntry trigger = context.schema.get_store().find_entry({kTrigger}, object.name).value();
    // These tests may hold needlessly.
    const bool may_need_key =
        has_lost_key && (has_keywords(object.sql, "GROUP", "BY") ||
                         (has_keywords(object.sql, "DELETE", "FROM") && has_keywords(object.sql, ")", "IN")));
    if (!may_need_key && !has_keywords(trigger.source, "ON", "CONSTRAINT")) continue;
    if (can_translate(context, {}, trigger)) {
      retranslate_objects(context, {&object, 1}, change);
    } else if (may_need_key) {
      throw_dependent_error(change, object.type, object.name);
    }
  }
}

}  // namespace quorate::sql
