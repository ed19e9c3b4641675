#include "sql/schema/relation_alteration.h"

#include "base/sqlstate.h"
#include "dialect/catalog/source_text.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/statement_parsers.h"
#include "dialect/syntax/table_names.h"
#include "sql/long_changes/deferred_keys.h"
#include "sql/request_ids/former_tables.h"
#include "sql/schema/action_order.h"
#include "sql/schema/bound_functions.h"
#include "sql/schema/definition_sources.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/grants.h"
#include "sql/schema/index_constraint.h"
#include "sql/schema/key_dependents.h"
#include "sql/schema/materialized_views.h"
#include "sql/schema/persistence.h"
#include "sql/schema/sequence_definition.h"
#include "sql/schema/source_edits.h"
#include "sql/schema/sqlite_definition.h"
#include "sql/schema/stored_definition.h"
#include "sql/schema/table_columns.h"
#include "sql/schema/table_constraints.h"
#include "sql/schema/table_rewrite.h"
#include "sql/schema/table_storage.h"

namespace quorate::sql {
namespace {

using enum ObjectKind;

CatalogEntry get_parent_table(TransactionContext& context, const CatalogEntry& child) {
  const std::vector<CatalogEntry> tables = context.schema.get_store().list_children(0, kTable);
  return *std::ranges::find(tables, child.parent_oid, &CatalogEntry::oid);
}

void rename_constraint(TransactionContext& context, const CatalogEntry& table, const std::string& name,
                       const std::string& new_name) {
  pin_constraint_names(context, table.name);
  StoredTable definition = load_stored_table(context, table.name);
  StoredConstraint& constraint = get_constraint(definition, name);
  CatalogEntry entry = get_constraint_entry(context, table, constraint);
  constraint.name = new_name;
  StoredTable others = load_stored_table(context, table.name);
  name_added_constraint(context, others, constraint);  // Checks the name.
  store_definition(context, load_table_object(context, table.name), format_stored_table(definition));
  entry.name = constraint.is_key() ? split_stored_name(context.schema, table.name).get_sibling_name(new_name)
                                   : new_name;
  context.schema.get_store().update_entry(entry);
}

// Replaces the name that precedes the first of `terminators` in the text of an index or a view.
void rename_object(TransactionContext& context, const SchemaObject& object, const std::string& new_name,
                   std::initializer_list<std::string_view> terminators) {
  TokenCursor cursor(object.sql);
  cursor.set_index(object.sql.starts_with("CREATE UNIQUE") ? 4 : 3);
  const uint32_t end = skip_terms_until(cursor, terminators).end;
  const std::string sql = apply_text_edits(cursor, {{{end - 1, end}, quote_identifier(new_name)}});
  edit_schema(context, [&] {
    context.connection.run_query(
        "UPDATE sqlite_schema SET name = ?3, tbl_name = iif(type = 'view', ?3, tbl_name), sql = ?4 WHERE "
        "type = ?1 AND name = ?2",
        {object.type, object.name, new_name, sql});
    if (object.type == "index" && context.schema.find_table("sqlite_stat1") != nullptr)
      context.connection.run_query("UPDATE sqlite_stat1 SET idx = ?2 WHERE idx = ?1",
                                   {object.name, new_name});
  });
}

// A function's definition is stored as text, and so cannot follow the renaming of `name`.
void refuse_rename(std::span<const CatalogEntry> bound_functions, ObjectKind kind, const std::string& name) {
  if (bound_functions.empty()) return;
  throw_dependent_error(fmt::format(R"(rename {} "{}")", describe_kind(kind), name), "function",
                        bound_functions.front().name);
}

// `entry` is not a key.
void change_stored_name(TransactionContext& context, const CatalogEntry& entry,
                        const QualifiedName& new_name) {
  check_relation_name_free(context, new_name);
  if (entry.kind != kIndex) refuse_rename(list_bound_functions(context, entry), entry.kind, entry.name);
  const std::string stored_name = new_name.get_stored_name();
  if (is_materialized_view(entry))
    change_stored_name(context, get_relation_entry(context, get_query_name(entry.name), {kView}),
                       {new_name.schema, get_query_name(new_name.name)});
  if (entry.kind == kSequence) {
    rename_sequence_references(context, entry, new_name);
  } else if (entry.kind == kTable) {
    retain_table_columns(context, entry.name);
    pin_constraint_names(context, entry.name);
    follow_table_rename(context, entry.name, new_name);
    remove_error_position([&] {
      run_sqlite_alteration(context, entry.name,
                            fmt::format("ALTER TABLE {} RENAME TO {}", quote_identifier(entry.name),
                                        quote_identifier(stored_name)));
    });
  } else {
    const std::vector<SchemaObject> objects = context.schema.list_objects();
    const SchemaObject& object = *std::ranges::find_if(objects, [&](const SchemaObject& candidate) {
      return candidate.type != "trigger" && equals_ignoring_case(candidate.name, entry.name);
    });
    // SQLite renames the references only to a table.
    for (const SchemaObject& other : objects) {
      if (&other != &object &&
          (other.type == "view" && entry.kind == kView ? reads_relation(other, entry.name)
                                                       : mentions_name(other, entry.name)))
        throw_dependent_error(fmt::format(R"(rename {} "{}")", object.type, entry.name), other.type,
                              other.name);
    }
    rename_object(context, object, stored_name, {"ON", "AS", "("});
  }
  CatalogEntry renamed = entry;
  renamed.name = stored_name;
  context.schema.get_store().update_entry(renamed);
}

void rename_relation(TransactionContext& context, const CatalogEntry& entry, const std::string& bare_name) {
  const QualifiedName name = split_stored_name(context.schema, entry.name);
  if (entry.kind == kKey)
    return rename_constraint(context, get_parent_table(context, entry), name.name, bare_name);
  change_stored_name(context, entry, {name.schema, bare_name});
}

void rename_column(TransactionContext& context, const CatalogEntry& table, const std::string& column,
                   const std::string& new_name) {
  get_column_entry(context, table, column);
  refuse_rename(list_column_functions(context, table, column), kColumn, column);
  retain_table_columns(context, table.name);
  follow_column_rename(context, table, column, new_name);
  remove_error_position([&] {
    run_sqlite_alteration(context, table.name,
                          fmt::format("ALTER TABLE {} RENAME COLUMN {} TO {}", quote_identifier(table.name),
                                      quote_identifier(get_column_entry(context, table, column).name),
                                      quote_identifier(new_name)));
  });
  CatalogEntry entry = get_column_entry(context, table, column);
  entry.name = new_name;
  context.schema.get_store().update_entry(entry);
  refresh_whole_rows(context, table.name);
}

// `cursor` is behind RENAME, and not at TO.
void rename_part(TransactionContext& context, const CatalogEntry& table, TokenCursor& cursor) {
  const bool is_constraint = cursor.accept_token("CONSTRAINT");
  if (!is_constraint) cursor.accept_token("COLUMN");
  const std::string name = cursor.read_name();
  cursor.expect_token("TO");
  (is_constraint ? rename_constraint : rename_column)(context, table, name, cursor.read_name());
}

// `is_plain` means that SQLite could parse the statement up to here.
void run_add_action(TransactionContext& context, const CatalogEntry& table, TokenCursor& cursor,
                    bool is_plain) {
  if (cursor.peek_token().is_any({"CONSTRAINT", "PRIMARY", "UNIQUE", "CHECK", "FOREIGN"}) ||
      (cursor.peek_token().is("EXCLUDE") && cursor.peek_token(1).is_any({"(", "USING"}))) {
    TokenRange range = skip_terms_until(cursor, {","});
    const bool is_valid =
        !(cursor.get_token(range.end - 2).is("NOT") && cursor.get_token(range.end - 1).is("VALID"));
    if (!is_valid) range.end -= 2;
    if (is_valid && try_add_constraint_using_index(context, table, cursor.get_text(range))) return;
    return add_constraint(context, table.name, cursor.get_text(range), is_valid);
  }
  cursor.accept_token("COLUMN");
  const bool if_not_exists = cursor.accept_sequence({"IF", "NOT", "EXISTS"});
  const uint32_t begin = cursor.get_index();
  const std::string column = cursor.read_name();
  skip_terms_until(cursor, {","});
  if (if_not_exists && context.schema.get_store().find_child(table.oid, kColumn, column)) return;
  add_column(context, table, cursor.get_text(cursor.get_range_from(begin)),
             is_plain && !if_not_exists && cursor.is_at_end() ? cursor.get_text() : "");
}

void run_drop_action(TransactionContext& context, const CatalogEntry& table, TokenCursor& cursor) {
  const bool is_constraint = cursor.accept_token("CONSTRAINT");
  if (!is_constraint) cursor.accept_token("COLUMN");
  const bool if_exists = cursor.accept_sequence({"IF", "EXISTS"});
  const std::string name = cursor.read_name();
  const bool cascades = read_cascade(cursor);
  if (!is_constraint) {
    if (!if_exists || context.schema.get_store().find_child(table.oid, kColumn, name))
      drop_column(context, table, name, cascades);
  } else if (StoredTable definition = load_stored_table(context, table.name);
             !if_exists || find_constraint(definition, name) != nullptr) {
    drop_constraint(context, table.name, name, cascades);
  }
}

void run_validate_action(TransactionContext& context, const CatalogEntry& table, const std::string& name) {
  StoredTable definition = load_stored_table(context, table.name);
  const StoredConstraint& constraint = get_constraint(definition, name);
  CatalogEntry entry = get_constraint_entry(context, table, constraint);
  if (entry.properties.erase(property::kNotValid) == 0) return;
  validate_constraint(context, table.name, constraint);
  context.schema.get_store().update_entry(entry);
}

// `cursor` is behind ALTER CONSTRAINT.
void change_constraint_timing(TransactionContext& context, const CatalogEntry& table, TokenCursor& cursor) {
  StoredTable definition = load_stored_table(context, table.name);
  StoredConstraint& key = get_constraint(definition, cursor.read_name());
  if (key.kind != ConstraintKind::kForeignKey)
    throw SqlException(
        sqlstate::kWrongObjectType,
        fmt::format("constraint {} is not a foreign key constraint", quote_for_message(key.name)));
  if (cursor.accept_sequence({"NOT", "DEFERRABLE", "INITIALLY", "DEFERRED"}))
    throw SqlException(sqlstate::kSyntaxError, "constraint declared INITIALLY DEFERRED must be DEFERRABLE");
  const bool was_deferred = key.is_deferred;
  key.is_deferrable = !cursor.accept_sequence({"NOT", "DEFERRABLE"}) && cursor.accept_token("DEFERRABLE");
  key.is_deferred = !cursor.accept_sequence({"INITIALLY", "IMMEDIATE"}) &&
                    cursor.accept_sequence({"INITIALLY", "DEFERRED"});
  key.is_deferrable |= key.is_deferred;
  if (was_deferred && !key.is_deferred) check_loaded_key(context, table, key);
  write_stored_table(context, definition);
}

// Options of PostgreSQL's storage, planner and logical replication, which change no result.
bool accept_tuning_action(TokenCursor& cursor) {
  const Token& first = cursor.peek_token();
  const Token& second = cursor.peek_token(1);
  const bool is_tuning = (first.is_any({"SET", "RESET"}) && second.is("(")) ||
                         (first.is("SET") && second.is("WITHOUT")) || first.is_any({"CLUSTER", "REPLICA"});
  // These restore a state that no table here can leave.
  const bool restores_default = cursor.accept_sequence({"DISABLE", "ROW", "LEVEL", "SECURITY"}) ||
                                cursor.accept_sequence({"NO", "FORCE", "ROW", "LEVEL", "SECURITY"}) ||
                                cursor.accept_sequence({"ENABLE", "TRIGGER", "ALL"}) ||
                                cursor.accept_sequence({"ENABLE", "TRIGGER", "USER"});
  if (is_tuning) skip_terms_until(cursor, {","});
  return is_tuning || restores_default;
}

void run_table_action(TransactionContext& context, const CatalogEntry& table, TokenCursor& cursor,
                      bool is_plain, TableRewrite& rewrite) {
  // Consecutive changes of types, defaults and nullability share a rewrite.
  if (!cursor.peek_token().is("ALTER")) rewrite.finish();
  pin_constraint_names(context, table.name);
  if (cursor.accept_token("ADD")) {
    run_add_action(context, table, cursor, is_plain);
  } else if (cursor.accept_token("DROP")) {
    run_drop_action(context, table, cursor);
  } else if (cursor.accept_token("RENAME")) {
    rename_part(context, table, cursor);
  } else if (cursor.accept_sequence({"VALIDATE", "CONSTRAINT"})) {
    run_validate_action(context, table, cursor.read_name());
  } else if (cursor.accept_sequence({"ALTER", "CONSTRAINT"})) {
    change_constraint_timing(context, table, cursor);
  } else if (cursor.accept_token("ALTER")) {
    cursor.accept_token("COLUMN");
    alter_column(context, table, cursor.read_name(), cursor, rewrite);
  } else if (cursor.peek_token().is_any(
                 {"SET", "ENABLE", "DISABLE", "FORCE", "NO", "INHERIT", "ATTACH", "DETACH", "OF"})) {
    cursor.throw_unsupported(
        cursor.get_index(),
        "ALTER TABLE ... " + to_upper(cursor.get_text({cursor.get_index(), cursor.get_index() + 2})));
  } else {
    cursor.throw_syntax_error();
  }
}

CatalogEntry get_subject(TransactionContext& context, const Token& keyword, const std::string& name) {
  if (keyword.is("MATERIALIZED")) return get_materialized_view(context, name);
  if (keyword.is("VIEW")) return get_relation_entry(context, name, {kView});
  if (keyword.is("SEQUENCE")) return get_relation_entry(context, name, {kSequence});
  if (keyword.is("INDEX")) return get_relation_entry(context, name, {kIndex, kKey});
  // As in PostgreSQL, ALTER TABLE can rename any relation.
  std::optional<CatalogEntry> table = context.schema.get_store().find_entry({kTable}, name);
  return table ? std::move(*table) : get_relation_entry(context, name, {kView, kIndex, kKey, kSequence});
}

}  // namespace

void move_relation(TransactionContext& context, const CatalogEntry& relation, const std::string& schema) {
  CatalogStore& store = context.schema.get_store();
  const auto get_new_name = [&](const CatalogEntry& entry) {
    return QualifiedName{schema, split_stored_name(context.schema, entry.name).name};
  };
  if (equals_ignoring_case(get_new_name(relation).get_stored_name(), relation.name)) return;
  change_stored_name(context, relation, get_new_name(relation));
  for (CatalogEntry& child : store.list_children(relation.oid)) {
    if (child.kind == kIndex || child.kind == kSequence)
      change_stored_name(context, child, get_new_name(child));
    if (child.kind != kKey) continue;
    check_relation_name_free(context, get_new_name(child));
    child.name = get_new_name(child).get_stored_name();
    store.update_entry(child);
  }
}

void alter_relation(TransactionContext& context, TokenCursor& cursor) {
  cursor.expect_token("ALTER");
  const Token& keyword = cursor.read_token();
  if (keyword.is("MATERIALIZED")) cursor.expect_token("VIEW");
  const bool if_exists = cursor.accept_sequence({"IF", "EXISTS"});
  const bool has_only = cursor.peek_token(1).is_identifier() &&
                        !cursor.peek_token(1).is_any({"ADD", "DROP", "ALTER", "RENAME"}) &&
                        cursor.accept_token("ONLY");
  const std::string name = read_qualified_name(cursor).get_stored_name();
  if (if_exists && !find_relation_entry(context, name)) return cursor.set_index(cursor.get_token_count());
  CatalogEntry relation = get_subject(context, keyword, name);
  if (cursor.accept_sequence({"RENAME", "TO"})) return rename_relation(context, relation, cursor.read_name());
  if (cursor.accept_sequence({"SET", "SCHEMA"})) {
    if (relation.parent_oid != 0)
      cursor.throw_unsupported(2, "moving an index or an owned sequence without its table");
    return move_relation(context, relation, cursor.read_name());
  }
  const bool is_table = relation.kind == kTable;
  const StoredTable earlier = is_table ? load_stored_table(context, relation.name) : StoredTable();
  const std::vector<TokenRange> actions =
      order_table_actions(cursor, context.schema.get_store().list_children(relation.oid, kColumn).size());
  TableRewrite rewrite(context);
  for (const TokenRange action : actions) {
    cursor.set_index(action.begin);
    if (accept_owner_change(context, relation, cursor) || accept_tuning_action(cursor)) {
    } else if (cursor.peek_token(1).is_any({"LOGGED", "UNLOGGED"}) && cursor.accept_token("SET")) {
      set_unlogged(context.schema.get_store(), relation, cursor.read_token().is("UNLOGGED"));
    } else if (is_table) {
      check_not_materialized(relation);
      run_table_action(context, relation, cursor, !if_exists && !has_only && actions.size() == 1, rewrite);
      relation = get_subject(context, keyword, name);
    } else if (keyword.is("SEQUENCE")) {
      apply_sequence_options(context, relation, cursor, /*is_new=*/false);
    } else if (keyword.is("TABLE")) {
      get_relation_entry(context, name, {kTable});
    } else {
      cursor.throw_unsupported(cursor.get_index(),
                               fmt::format("this form of ALTER {}", to_upper(keyword.text)));
    }
    if (cursor.get_index() != action.end) cursor.throw_syntax_error();
  }
  cursor.set_index(cursor.get_token_count());
  rewrite.finish();
  if (is_table) refresh_key_triggers(context, earlier);
}

}  // namespace quorate::sql
