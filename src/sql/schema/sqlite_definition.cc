#include "sql/schema/sqlite_definition.h"

#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/table_names.h"
#include "sql/long_changes/garbage.h"
#include "sql/request_ids/former_tables.h"
#include "sql/schema/added_column.h"
#include "sql/schema/alteration_check.h"
#include "sql/schema/definition_checks.h"
#include "sql/schema/definition_sources.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/dropped_columns.h"
#include "sql/schema/index_fill.h"
#include "sql/schema/name_checks.h"
#include "sql/schema/stored_definition.h"
#include "sql/schema/table_constraints.h"
#include "sql/schema/table_storage.h"

namespace quorate::sql {
namespace {

// SQLite knows no key or sequence by its name. Returns false if IF NOT EXISTS skips the statement.
bool check_created_name(TransactionContext& context, const Translation& translation) {
  const std::optional<CatalogEntry> entry = context.schema.get_store().find_entry(
      {ObjectKind::kKey, ObjectKind::kSequence}, translation.created_name);
  if (!entry || context.inputs.is_import()) return true;
  if (translation.is_conditional) return false;
  throw SqlException(sqlstate::kDuplicateTable,
                     fmt::format("relation {} already exists", quote_for_message(entry->name)));
}

}  // namespace

bool create_object(TransactionContext& context, StatementPlan& plan) {
  const size_t earlier_count = context.schema.list_objects().size();
  run_without_index_fill(context.connection, [&] {
    CompiledStatement& statement = plan.compile(context);
    if (plan.get_parsed().verb == "CREATE TRIGGER" ||
        check_created_name(context, statement.get_translation()))
      statement.run({}, nullptr);
  });
  const std::vector<SchemaObject> objects = context.schema.list_objects();
  if (objects.size() == earlier_count) return false;
  const SchemaObject& created = objects[earlier_count];
  context.schema.clear();
  if (created.type == "table" && !context.inputs.is_import()) name_new_constraints(context, created.name);
  const std::string_view text = std::string_view(plan.get_text()).substr(0, plan.get_parsed().body_size);
  record_new_object(context, created, text);
  finish_definition(context);
  check_new_object(context, created);
  if (!context.inputs.is_import()) check_column_names(context, created, text);
  if (created.type == "table") {
    if (!context.inputs.is_import()) check_foreign_keys(context, created.name);
    check_keys_differ(load_stored_table(context, created.name));
    context.rows.check_new_table(created.name);
  }
  if (created.type == "index") fill_index(context, created.name);
  return true;
}

void run_sqlite_alteration(TransactionContext& context, const std::string& table, const std::string& text,
                           absl::FunctionRef<void()> prepare_column) {
  const SchemaObject object = load_table_object(context, table);
  StatementPlan plan(text, {});
  CompiledStatement& statement = plan.compile(context);
  const AlterationCheck check(context, object, text);
  const size_t column_count = context.schema.find_table(table)->columns.size();
  const std::vector<ForeignKey> earlier_keys = context.schema.get_traits(table).foreign_keys;
  // A new column can make a name ambiguous, or change what `*` stands for.
  if (has_token(text, [](const Token& token, const Token&) { return token.is("ADD"); }))
    retain_table_columns(context, table);
  context.connection.run_as_alter_table([&] { statement.run({}, nullptr); });
  context.schema.clear();
  check.check_result();
  // After RENAME TO, find_table may return a built-in table of the old name.
  if (!context.schema.list_table_objects(table).empty() &&
      context.schema.find_table(table)->columns.size() > column_count) {
    prepare_column();
    complete_added_column(context, object, earlier_keys, statement.get_translation().added_constraints);
  }
}

void run_sqlite_drop(TransactionContext& context, const SchemaObject& object) {
  if (object.type == "table" || object.type == "view") {
    retain_table_columns(context, object.name);
    record_dropped_columns(context, object.name);
  }
  if (object.type == "table" || object.type == "index") detach_large_trees(context, object.name);
  context.connection.run_query(fmt::format("DROP {} {}", object.type, quote_identifier(object.name)));
  finish_definition(context);
}

void finish_definition(TransactionContext& context) {
  context.rows.clear_layouts();
  check_dropped_columns(context);
}

}  // namespace quorate::sql
