#include "sql/schema/temporary_objects.h"

#include "base/sqlstate.h"
#include "dialect/catalog/name_qualifier.h"
#include "sql/privilege_check.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/grants.h"
#include "sql/schema/object_drop.h"
#include "sql/schema/schema_change.h"

namespace quorate::sql {
namespace {

using enum ObjectKind;

constexpr const char* kDropOnCommitProperty = "drop_on_commit";

// The relations that a statement creates or names, in its order. The first is its subject.
std::vector<QualifiedName> list_relation_names(const StatementPlan& plan) {
  TokenCursor cursor(plan.get_text());
  std::vector<QualifiedName> names;
  for (const ObjectPosition& position : list_object_positions(cursor)) {
    if (position.role != NameRole::kRelation && position.role != NameRole::kCreated) continue;
    cursor.set_index(position.index);
    names.push_back(position.has_schema ? read_qualified_name(cursor)
                                        : QualifiedName{.name = cursor.read_name()});
  }
  return names;
}

bool may_name_temporary_object(const StatementPlan& plan) {
  return plan.get_parsed().kind == StatementKind::kDdl &&
         plan.get_text().find(kTemporarySchemaPrefix) != std::string::npos;
}

bool is_own_schema(const TransactionContext& context, const std::string& name) {
  return is_temporary_name(name) && name == context.temporary_schema;
}

void run_drop(TransactionContext& context, std::string_view kind, const std::string& name) {
  const std::string text = fmt::format("DROP {} IF EXISTS {} CASCADE", kind, name);
  TokenCursor cursor(text);
  drop_objects(context, cursor);
}

}  // namespace

bool changes_only_temporary_tables(TransactionContext& context, const StatementPlan& plan) {
  if (!may_name_temporary_object(plan)) return false;
  const std::string& verb = plan.get_parsed().verb;
  if (TokenCursor cursor(plan.get_text()); cursor.accept_sequence({"DROP", "SCHEMA", "IF", "EXISTS"}))
    return is_own_schema(context, cursor.read_name()) && !cursor.peek_token().is(",");
  std::vector<QualifiedName> names = list_relation_names(plan);
  if (names.empty() ||
      (verb != "CREATE TABLE" && verb != "CREATE INDEX" && verb != "DROP TABLE" && verb != "ANALYZE"))
    return false;
  // Its query is checked like any other.
  if (is_create_table_as(plan)) names.resize(1);
  return std::ranges::all_of(names,
                             [&](const QualifiedName& name) { return is_own_schema(context, name.schema); });
}

void prepare_temporary_schema(TransactionContext& context, const StatementPlan& plan) {
  if (plan.get_parsed().creates_temporary_object) {
    throw SqlException(sqlstate::kFeatureNotSupported,
                       "this temporary object is not supported: only a session's table, view or sequence is");
  }
  if (!may_name_temporary_object(plan)) return;
  const std::vector<QualifiedName> names = list_relation_names(plan);
  const std::string& verb = plan.get_parsed().verb;
  // An admin may drop what a session has left.
  for (const QualifiedName& name : names) {
    const std::string stored_name = to_lower(name.get_stored_name());
    if (is_temporary_object(stored_name) && !verb.starts_with("DROP"))
      check_temporary_access(context, stored_name);
  }
  if (names.empty() || !(verb.starts_with("CREATE") || verb.starts_with("ALTER"))) return;
  const std::string& subject_schema = names.front().schema;
  const bool is_temporary = is_temporary_name(subject_schema);
  const auto has_other_lifetime = [&](const QualifiedName& name) {
    return is_temporary_name(name.schema) != is_temporary;
  };
  if (!is_create_table_as(plan) && (!is_temporary || verb.ends_with(" TABLE")) &&
      std::ranges::any_of(names, has_other_lifetime)) {
    throw SqlException(sqlstate::kInvalidTableDefinition,
                       "a permanent object cannot depend on a temporary one, nor a temporary table refer to "
                       "a permanent one");
  }
  CatalogStore& store = context.schema.get_store();
  if (!is_temporary || !verb.starts_with("CREATE") || store.find_entry({kSchema}, subject_schema)) return;
  CatalogEntry schema = store.add_entry({.kind = kSchema, .name = subject_schema});
  set_owner(context, schema, context.user);
}

void complete_temporary_object(TransactionContext& context, const StatementPlan& plan, int64_t first_oid) {
  if (plan.get_parsed().verb != "CREATE TABLE" || !may_name_temporary_object(plan)) return;
  std::optional<CatalogEntry> table =
      context.schema.get_store().find_entry({kTable}, list_relation_names(plan).front().get_stored_name());
  if (!table || table->oid < first_oid || !is_temporary_name(table->name)) return;
  if (plan.get_text().ends_with(kDropOnCommitComment)) table->properties[kDropOnCommitProperty];
  context.schema.get_store().update_entry(*table);
  set_owner(context, *table, context.user);
}

void drop_transaction_tables(TransactionContext& context) {
  if (!context.schema.get_store().has_table()) return;
  for (const CatalogEntry& table : context.schema.get_store().list_children(0, kTable)) {
    if (!table.has_property(kDropOnCommitProperty)) continue;
    context.connection.run_as_ddl([&] {
      context.rows.begin_statement();
      run_drop(context, "TABLE", split_stored_name(context.schema, table.name).format_text());
      context.rows.end_statement();
    });
  }
}

}  // namespace quorate::sql
