#include "sql/schema/named_objects.h"

#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/table_constraints.h"
#include "sql/schema/table_storage.h"

namespace quorate::sql {
namespace {

using enum ObjectKind;

constexpr size_t kMaxLabelBytes = 63;

CatalogEntry get_named_entry(TransactionContext& context, ObjectKind kind, const std::string& name) {
  if (std::optional<CatalogEntry> entry = context.schema.get_store().find_entry({kind}, name))
    return std::move(*entry);
  // It is stored only once it has a comment.
  if (kind == kSchema && name == kPublicSchema) return {kPublicSchemaOid, kSchema, 0, name};
  throw SqlException(kind == kSchema ? sqlstate::kInvalidSchemaName : sqlstate::kUndefinedObject,
                     fmt::format("{} {} does not exist", describe_kind(kind), quote_for_message(name)));
}

void check_type_name_free(TransactionContext& context, const QualifiedName& name) {
  check_new_name(context.schema, name);
  if (context.schema.get_store().find_entry({kEnum, kTable, kView}, name.get_stored_name()))
    throw SqlException(sqlstate::kDuplicateObject,
                       fmt::format("type {} already exists", quote_for_message(name.name)));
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
  for (CatalogEntry& later : labels) {
    if (later.number++ >= position) store.update_entry(later);
  }
  store.add_entry({.kind = kLabel, .parent_oid = type.oid, .name = label, .number = position});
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
  if (keyword.is("PROCEDURE")) {
    if (cursor.peek_token().is("(")) cursor.skip_parentheses();
    return get_named_entry(context, kProcedure, context.schema.get_procedure(name).name);
  }
  for (const ObjectKind kind : {kTable, kView, kIndex, kSequence}) {
    if (keyword.is(describe_kind(kind))) return get_relation_entry(context, name, {kind});
  }
  if (!keyword.is_any({"SCHEMA", "TYPE"}))
    cursor.throw_unsupported(2, "COMMENT ON " + to_upper(keyword.text));
  return get_named_entry(context, keyword.is("TYPE") ? kEnum : kSchema, name);
}

}  // namespace

void create_schema(TransactionContext& context, TokenCursor& cursor) {
  cursor.accept_sequence({"CREATE", "SCHEMA"});
  const bool if_not_exists = cursor.accept_sequence({"IF", "NOT", "EXISTS"});
  const std::string name = cursor.read_folded_name();
  if (cursor.accept_token("AUTHORIZATION")) cursor.read_name();
  const Token word{.text = name};
  if (word.is_any({"public", "information_schema"}) ||
      context.schema.get_store().find_entry({kSchema}, name)) {
    if (if_not_exists) return;
    throw SqlException(sqlstate::kDuplicateSchema,
                       fmt::format("schema {} already exists", quote_for_message(name)));
  }
  if (to_lower(name).starts_with("pg_"))
    throw SqlException(sqlstate::kReservedName, "the prefix pg_ is reserved for system schemas");
  const auto is_captured = [&](const CatalogEntry& entry) {
    return to_lower(entry.name).starts_with(to_lower(name) + ".");
  };
  if (word.is_any({"main", "temp"}) || contains_character(name, '.') ||
      std::ranges::any_of(context.schema.get_store().list_entries(), is_captured))
    cursor.throw_unsupported(
        2, "a schema named main or temp, with a dot, or like the part of an object's name before a dot");
  context.schema.get_store().add_entry({.kind = kSchema, .name = name});
}

void alter_schema(TransactionContext& context, TokenCursor& cursor) {
  cursor.accept_sequence({"ALTER", "SCHEMA"});
  get_named_entry(context, kSchema, cursor.read_folded_name());
  if (!accept_owner_change(cursor)) cursor.throw_unsupported(cursor.get_index(), "renaming a schema");
}

void alter_procedure(TransactionContext& context, TokenCursor& cursor) {
  cursor.accept_sequence({"ALTER", "PROCEDURE"});
  context.schema.get_procedure(read_qualified_name(cursor).get_stored_name());
  if (cursor.peek_token().is("(")) cursor.skip_parentheses();
  if (!accept_owner_change(cursor))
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
    const QualifiedName new_name{name.schema, cursor.read_name()};
    check_type_name_free(context, new_name);
    type.name = new_name.get_stored_name();
    context.schema.get_store().update_entry(type);
  } else if (!accept_owner_change(cursor)) {
    cursor.throw_unsupported(
        cursor.get_index(), "this form of ALTER TYPE",
        "Create another type, and change each column to it with ALTER COLUMN ... TYPE ... USING.");
  }
}

void create_extension(TransactionContext& /*context*/, TokenCursor& cursor) {
  cursor.accept_sequence({"CREATE", "EXTENSION"});
  const bool if_not_exists = cursor.accept_sequence({"IF", "NOT", "EXISTS"});
  // Schemas ask for the first by habit, and for the second to get gen_random_uuid, which is built in.
  const std::string name = cursor.read_name();
  if (!if_not_exists || (name != "plpgsql" && name != "pgcrypto"))
    cursor.throw_unsupported(cursor.get_index() - 1, "the extension " + quote_for_message(name));
  cursor.set_index(cursor.get_token_count());
}

void set_comment(TransactionContext& context, TokenCursor& cursor) {
  cursor.expect_token("COMMENT");
  cursor.expect_token("ON");
  if (cursor.accept_token("EXTENSION")) return cursor.set_index(cursor.get_token_count());
  CatalogEntry entry = read_commented_object(context, cursor);
  cursor.expect_token("IS");
  entry.comment = cursor.accept_token("NULL") ? "" : cursor.read_string();
  if (entry.comment->empty()) entry.comment.reset();
  context.schema.get_store().update_entry(entry);
}

}  // namespace quorate::sql
