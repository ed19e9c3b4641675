#include "sql/schema/named_objects.h"

#include "base/sqlstate.h"
#include "dialect/catalog/extensions.h"
#include "dialect/functions/text.h"
#include "dialect/resolve/scope.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/grants.h"
#include "sql/schema/label_rename.h"
#include "sql/schema/materialized_views.h"
#include "sql/schema/relation_alteration.h"
#include "sql/schema/source_edits.h"
#include "sql/schema/table_constraints.h"
#include "sql/schema/table_storage.h"

namespace quorate::sql {
namespace {

using enum ObjectKind;

constexpr size_t kMaxLabelBytes = 63;
constexpr const char* kDuplicateDatabase = "42P04";
constexpr const char* kObjectInUse = "55006";

bool is_own_database(const TransactionContext& context, const std::string& name) {
  return std::ranges::count(context.settings, SessionSetting{kDatabaseSetting, name}) != 0;
}

bool has_schema(TransactionContext& context, const std::string& name) {
  return Token{.text = name}.is_any({"public", "information_schema"}) ||
         context.schema.get_store().find_entry({kSchema}, name);
}

void check_schema_name_free(TransactionContext& context, const std::string& name, const TokenCursor& cursor) {
  if (has_schema(context, name))
    throw SqlException(sqlstate::kDuplicateSchema,
                       fmt::format("schema {} already exists", quote_for_message(name)));
  if (to_lower(name).starts_with("pg_"))
    throw SqlException(sqlstate::kReservedName, "the prefix pg_ is reserved for system schemas");
  const auto is_captured = [&](const CatalogEntry& entry) {
    return to_lower(entry.name).starts_with(to_lower(name) + ".");
  };
  if (Token{.text = name}.is_any({"main", "temp"}) || contains_character(name, '.') ||
      std::ranges::any_of(context.schema.get_store().list_entries(), is_captured))
    cursor.throw_unsupported(
        2, "a schema named main or temp, with a dot, or like the part of an object's name before a dot");
}

// The translations name an enum by its OID, but the sources by its name.
void rename_type(TransactionContext& context, CatalogEntry type, const QualifiedName& new_name) {
  check_type_name_free(context, new_name);
  follow_type_rename(context, type.name, new_name);
  type.name = new_name.get_stored_name();
  context.schema.get_store().update_entry(type);
}

std::string read_label(TokenCursor& cursor) {
  std::string label = cursor.read_string();
  if (label.size() > kMaxLabelBytes)
    cursor.throw_error(cursor.get_index() - 1, sqlstate::kInvalidName,
                       fmt::format("an enum label has at most {} bytes", kMaxLabelBytes));
  return label;
}

[[noreturn]] void throw_duplicate_label(const std::string& label) {
  throw SqlException(sqlstate::kDuplicateObject,
                     fmt::format("enum label {} already exists", quote_for_message(label)));
}

// As in PostgreSQL, a new label at `index` gets a number between its neighbors'. If none is left, all
// `labels` first return to their positions.
float choose_sort_order(std::span<CatalogEntry> labels, size_t index) {
  if (labels.empty()) return 1;
  if (index == 0) return get_sort_order(labels.front()) - 1;
  if (index == labels.size()) return get_sort_order(labels.back()) + 1;
  const float previous = get_sort_order(labels[index - 1]);
  const float next = get_sort_order(labels[index]);
  if (const float middle = (previous + next) / 2; middle != previous && middle != next) return middle;
  for (CatalogEntry& label : labels) label.properties.erase(property::kSortOrder);
  return static_cast<float>(index) + 0.5F;
}

// `cursor` is behind ADD VALUE.
void add_label(TransactionContext& context, const CatalogEntry& type, TokenCursor& cursor) {
  CatalogStore& store = context.schema.get_store();
  const bool if_not_exists = cursor.accept_sequence({"IF", "NOT", "EXISTS"});
  const std::string label = read_label(cursor);
  std::vector<CatalogEntry> labels = store.list_children(type.oid);
  int64_t position = std::ssize(labels) + 1;
  if (const bool is_after = cursor.peek_token().is("AFTER"); cursor.accept_any({"BEFORE", "AFTER"})) {
    const std::string neighbor_label = cursor.read_string();
    const auto neighbor = std::ranges::find(labels, neighbor_label, &CatalogEntry::name);
    if (neighbor == labels.end())
      throw SqlException(sqlstate::kUndefinedObject,
                         fmt::format("{} is not an existing enum label", quote_for_message(neighbor_label)));
    position = neighbor->number + (is_after ? 1 : 0);
  }
  if (std::ranges::count(labels, label, &CatalogEntry::name) != 0) {
    if (if_not_exists) return;
    throw_duplicate_label(label);
  }
  std::ranges::sort(labels, {}, &CatalogEntry::number);
  const float order = choose_sort_order(labels, position - 1);
  for (CatalogEntry& other : labels) {
    other.properties[property::kSortOrder] = fmt::to_string(get_sort_order(other));
    if (other.number >= position) ++other.number;
    store.update_entry(other);
  }
  store.add_entry({.kind = kLabel,
                   .parent_oid = type.oid,
                   .name = label,
                   .number = position,
                   .properties = {{property::kSortOrder, fmt::to_string(order)}}});
}

// `cursor` is behind RENAME VALUE.
void run_label_rename(TransactionContext& context, const CatalogEntry& type, TokenCursor& cursor) {
  CatalogStore& store = context.schema.get_store();
  const std::string old_label = cursor.read_string();
  cursor.expect_token("TO");
  const std::string new_label = read_label(cursor);
  std::optional<CatalogEntry> label = store.find_child(type.oid, kLabel, old_label);
  if (!label)
    throw SqlException(sqlstate::kUndefinedObject,
                       fmt::format("{} is not an existing enum label", quote_for_message(old_label)));
  if (store.find_child(type.oid, kLabel, new_label)) throw_duplicate_label(new_label);
  rename_label(context, type, *label, new_label);
}

CatalogEntry read_commented_column(TransactionContext& context, TokenCursor& cursor) {
  const QualifiedName table =
      cursor.peek_token(3).is(".") ? read_qualified_name(cursor) : QualifiedName{.name = cursor.read_name()};
  cursor.expect_token(".");
  return get_column_entry(context, get_relation_entry(context, table.get_stored_name(), {kTable, kView}),
                          cursor.read_name());
}

// `cursor` is behind COMMENT ON.
CatalogEntry read_commented_object(TransactionContext& context, TokenCursor& cursor) {
  const Token& keyword = cursor.read_token();
  if (keyword.is("COLUMN")) return read_commented_column(context, cursor);
  if (keyword.is("MATERIALIZED") && cursor.accept_token("VIEW"))
    return get_materialized_view(context, read_qualified_name(cursor).get_stored_name());
  const std::string name = read_qualified_name(cursor).get_stored_name();
  if (keyword.is_any({"CONSTRAINT", "TRIGGER"})) {
    cursor.expect_token("ON");
    const CatalogEntry table =
        get_relation_entry(context, read_qualified_name(cursor).get_stored_name(), {kTable, kView});
    if (keyword.is("TRIGGER")) return get_named_entry(context, kTrigger, name);
    StoredTable definition =
        table.kind == kTable ? load_stored_table(context, table.name) : StoredTable{table.name};
    return get_constraint_entry(context, table, get_constraint(definition, name));
  }
  if (keyword.is_any({"PROCEDURE", "FUNCTION"})) {
    if (cursor.peek_token().is("(")) cursor.skip_parentheses();
    if (keyword.is("FUNCTION")) return get_named_entry(context, kFunction, name);
    return get_named_entry(context, kProcedure, context.schema.get_procedure(name).name);
  }
  if (keyword.is("INDEX")) return get_relation_entry(context, name, {kIndex, kKey});
  for (const ObjectKind kind : {kTable, kView, kSequence}) {
    if (keyword.is(describe_kind(kind))) return get_relation_entry(context, name, {kind});
  }
  if (keyword.is_any({"TYPE", "DOMAIN"})) return get_type_entry(context, name);
  if (!keyword.is("SCHEMA")) cursor.throw_unsupported(2, "COMMENT ON " + to_upper(keyword.text));
  return get_named_entry(context, kSchema, name);
}

}  // namespace

void create_schema(TransactionContext& context, TokenCursor& cursor) {
  cursor.accept_sequence({"CREATE", "SCHEMA"});
  const bool if_not_exists = cursor.accept_sequence({"IF", "NOT", "EXISTS"});
  const std::string name = cursor.read_folded_name();
  const std::string owner = cursor.accept_token("AUTHORIZATION") ? cursor.read_name() : "";
  CatalogStore& store = context.schema.get_store();
  if (name == kPublicSchema) {
    CatalogEntry schema = get_named_entry(context, kSchema, name);
    if (schema.properties.erase(property::kDropped) != 0) return store.update_entry(schema);
  }
  if (if_not_exists && has_schema(context, name)) return;
  check_schema_name_free(context, name, cursor);
  CatalogEntry schema = store.add_entry({.kind = kSchema, .name = name});
  set_owner(context, schema, owner);
}

void alter_schema(TransactionContext& context, TokenCursor& cursor) {
  cursor.accept_sequence({"ALTER", "SCHEMA"});
  CatalogEntry schema = get_named_entry(context, kSchema, cursor.read_folded_name());
  if (accept_owner_change(context, schema, cursor)) return;
  if (!cursor.accept_sequence({"RENAME", "TO"})) cursor.throw_syntax_error();
  if (schema.oid == kPublicSchemaOid) cursor.throw_unsupported(2, "renaming the schema public");
  const std::string new_name = cursor.read_folded_name();
  check_schema_name_free(context, new_name, cursor);
  // Both names must exist while the objects move.
  CatalogStore& store = context.schema.get_store();
  const CatalogEntry placeholder = store.add_entry({.kind = kSchema, .name = new_name});
  for (const CatalogEntry& listed : store.list_children(0)) {
    if (listed.kind == kDefaultPrivileges && listed.name == schema.name) {
      CatalogEntry entry = listed;
      entry.name = new_name;
      store.update_entry(entry);
    }
    if (!is_schema_member(context, listed, schema.name) || is_materialized_query(listed)) continue;
    // An earlier move may have changed its source.
    const CatalogEntry entry = store.find_entry({listed.kind}, listed.name).value();
    if (entry.kind == kFunction || entry.kind == kDomain)
      cursor.throw_unsupported(2, "renaming a schema that has a function or a domain");
    if (entry.kind == kEnum) {
      rename_type(context, entry, {new_name, split_stored_name(context.schema, entry.name).name});
    } else {
      move_relation(context, entry, new_name);
    }
  }
  store.remove_entry(placeholder);
  schema.name = new_name;
  store.update_entry(schema);
}

void alter_procedure(TransactionContext& context, TokenCursor& cursor) {
  cursor.accept_sequence({"ALTER", "PROCEDURE"});
  CatalogEntry procedure = get_named_entry(
      context, kProcedure, context.schema.get_procedure(read_qualified_name(cursor).get_stored_name()).name);
  if (cursor.peek_token().is("(")) cursor.skip_parentheses();
  if (!accept_owner_change(context, procedure, cursor))
    cursor.throw_unsupported(cursor.get_index(), "this form of ALTER PROCEDURE");
}

void create_enum(TransactionContext& context, TokenCursor& cursor) {
  cursor.accept_sequence({"CREATE", "TYPE"});
  const QualifiedName name = read_qualified_name(cursor);
  if (!cursor.accept_sequence({"AS", "ENUM", "("}))
    cursor.throw_unsupported(cursor.get_index(), "a type other than an enum");
  check_type_name_free(context, name);
  CatalogStore& store = context.schema.get_store();
  const CatalogEntry type = store.add_entry({.kind = kEnum, .name = name.get_stored_name()});
  for (std::set<std::string> labels; !cursor.accept_token(")");) {
    if (!labels.empty()) cursor.expect_token(",");
    const std::string label = read_label(cursor);
    if (!labels.insert(label).second) throw_duplicate_label(label);
    store.add_entry({.kind = kLabel, .parent_oid = type.oid, .name = label, .number = std::ssize(labels)});
  }
}

void alter_enum(TransactionContext& context, TokenCursor& cursor) {
  cursor.accept_sequence({"ALTER", "TYPE"});
  const QualifiedName name = read_qualified_name(cursor);
  CatalogEntry type = get_named_entry(context, kEnum, name.get_stored_name());
  if (cursor.accept_sequence({"ADD", "VALUE"})) {
    add_label(context, type, cursor);
  } else if (cursor.accept_sequence({"RENAME", "TO"})) {
    rename_type(context, type, {name.schema, cursor.read_name()});
  } else if (cursor.accept_sequence({"SET", "SCHEMA"})) {
    const QualifiedName new_name{cursor.read_name(), name.name};
    if (new_name.schema != name.schema) rename_type(context, type, new_name);
  } else if (cursor.accept_sequence({"RENAME", "VALUE"})) {
    run_label_rename(context, type, cursor);
  } else if (!accept_owner_change(context, type, cursor)) {
    cursor.throw_unsupported(
        cursor.get_index(), "this form of ALTER TYPE",
        "Create another type, and change each column to it with ALTER COLUMN ... TYPE ... USING.");
  }
}

void create_extension(TransactionContext& context, TokenCursor& cursor) {
  cursor.accept_sequence({"CREATE", "EXTENSION"});
  const bool if_not_exists = cursor.accept_sequence({"IF", "NOT", "EXISTS"});
  const std::string name = cursor.read_name();
  // Schemas ask for plpgsql by habit. Every database of PostgreSQL has it.
  if (name != "plpgsql" && find_by_name(kExtensions, name) == nullptr)
    cursor.throw_unsupported(cursor.get_index() - 1, "the extension " + quote_for_message(name));
  cursor.set_index(cursor.get_token_count());
  if (name != "plpgsql" && !context.schema.get_store().find_entry({kExtension}, name)) {
    context.schema.get_store().add_entry({.kind = kExtension, .name = name});
  } else if (!if_not_exists) {
    throw SqlException(sqlstate::kDuplicateObject,
                       fmt::format("extension {} already exists", quote_for_message(name)));
  }
}

void create_database(TransactionContext& context, TokenCursor& cursor) {
  cursor.accept_sequence({"CREATE", "DATABASE"});
  const std::string name = cursor.read_name();
  if (!is_own_database(context, name)) {
    cursor.throw_unsupported(2, "a second database",
                             "A cluster has one database, which has the cluster's name. Start another "
                             "cluster, or create a schema.");
  }
  cursor.set_index(cursor.get_token_count());
  const auto is_in_database = [](const CatalogEntry& entry) {
    return entry.kind != kUser && entry.oid >= kFirstUserOid;
  };
  if (std::ranges::any_of(context.schema.get_store().list_children(0), is_in_database))
    throw SqlException(kDuplicateDatabase,
                       fmt::format("database {} already exists", quote_for_message(name)));
}

void drop_database(TransactionContext& context, TokenCursor& cursor) {
  cursor.accept_sequence({"DROP", "DATABASE"});
  const bool if_exists = cursor.accept_sequence({"IF", "EXISTS"});
  const std::string name = cursor.read_name();
  if (is_own_database(context, name)) {
    throw SqlException(Error{.sqlstate = kObjectInUse,
                             .message = "cannot drop the currently open database",
                             .hint = "DROP SCHEMA public CASCADE drops its objects."});
  }
  if (!if_exists)
    throw SqlException(sqlstate::kInvalidCatalogName,
                       fmt::format("database {} does not exist", quote_for_message(name)));
  cursor.set_index(cursor.get_token_count());
}

void set_comment(TransactionContext& context, TokenCursor& cursor) {
  cursor.expect_token("COMMENT");
  cursor.expect_token("ON");
  if (cursor.accept_token("EXTENSION")) return cursor.set_index(cursor.get_token_count());
  CatalogEntry entry = read_commented_object(context, cursor);
  cursor.expect_token("IS");
  const std::string comment = cursor.accept_token("NULL") ? "" : cursor.read_string();
  if (entry.kind == kKey && cursor.get_token(2).is("INDEX")) {
    entry.properties[property::kIndexComment] = comment;
  } else {
    entry.comment = comment.empty() ? std::nullopt : std::optional(comment);
  }
  context.schema.get_store().update_entry(entry);
}

}  // namespace quorate::sql
