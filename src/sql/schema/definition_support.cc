#include "sql/schema/definition_support.h"

#include "base/sqlstate.h"
#include "dialect/functions/text.h"
#include "sql/long_changes/change_claims.h"

namespace quorate::sql {

using enum ObjectKind;

QualifiedName read_qualified_name(TokenCursor& cursor) {
  std::string name = cursor.read_name();
  if (!cursor.accept_token(".")) return {.name = std::move(name)};
  if (Token{.text = name}.is_any({"public", "main"})) return {.name = cursor.read_name()};
  return {std::move(name), cursor.read_name()};
}

bool read_cascade(TokenCursor& cursor) {
  return !cursor.accept_token("RESTRICT") && cursor.accept_token("CASCADE");
}

std::optional<CatalogEntry> find_relation_entry(TransactionContext& context, const std::string& name) {
  return context.schema.get_store().find_entry({kTable, kView, kIndex, kKey, kSequence}, name);
}

CatalogEntry get_relation_entry(TransactionContext& context, const std::string& name,
                                std::initializer_list<ObjectKind> kinds) {
  // An earlier release let a sequence or a key have the name of another relation.
  if (std::optional<CatalogEntry> entry = context.schema.get_store().find_entry(kinds, name))
    return std::move(*entry);
  if (!find_relation_entry(context, name))
    throw SqlException(sqlstate::kUndefinedTable,
                       fmt::format("relation {} does not exist", quote_for_message(name)));
  const std::string_view noun = describe_kind(*kinds.begin());
  throw SqlException(sqlstate::kWrongObjectType, fmt::format("{} is not {} {}", quote_for_message(name),
                                                             noun == "index" ? "an" : "a", noun));
}

CatalogEntry get_named_entry(TransactionContext& context, ObjectKind kind, const std::string& name) {
  if (std::optional<CatalogEntry> entry = context.schema.get_store().find_entry({kind}, name))
    return std::move(*entry);
  // It is stored only once it has a comment or a privilege.
  if (kind == kSchema && name == kPublicSchema) return {kPublicSchemaOid, kSchema, 0, name};
  throw SqlException(kind == kSchema                           ? sqlstate::kInvalidSchemaName
                     : kind == kFunction || kind == kProcedure ? sqlstate::kUndefinedFunction
                                                               : sqlstate::kUndefinedObject,
                     fmt::format("{} {} does not exist", describe_kind(kind), quote_for_message(name)));
}

CatalogEntry get_column_entry(TransactionContext& context, const CatalogEntry& relation,
                              const std::string& column) {
  if (std::optional<CatalogEntry> entry =
          context.schema.get_store().find_child(relation.oid, kColumn, column))
    return std::move(*entry);
  throw SqlException(sqlstate::kUndefinedColumn,
                     fmt::format("column {} of relation {} does not exist", quote_for_message(column),
                                 quote_for_message(relation.name)));
}

std::string_view describe_kind(ObjectKind kind) {
  switch (kind) {
    case kTable:
      return "table";
    case kView:
      return "view";
    case kIndex:
    case kKey:
      return "index";
    case kSequence:
      return "sequence";
    case kTrigger:
      return "trigger";
    case kEnum:
      return "type";
    case kDomain:
      return "domain";
    case kSchema:
      return "schema";
    case kProcedure:
      return "procedure";
    case kFunction:
      return "function";
    case kExtension:
      return "extension";
    default:
      return "object";
  }
}

bool is_schema_member(TransactionContext& context, const CatalogEntry& entry, const std::string& schema) {
  return entry.kind != kSchema && entry.kind != kUser && entry.kind != kDefaultPrivileges &&
         equals_ignoring_case(split_stored_name(context.schema, entry.name).schema, schema);
}

void check_relation_name_free(TransactionContext& context, const QualifiedName& name) {
  check_new_name(context.schema, name);
  if (find_relation_entry(context, name.get_stored_name()))
    throw SqlException(sqlstate::kDuplicateTable,
                       fmt::format("relation {} already exists", quote_for_message(name.name)));
}

void check_type_name_free(TransactionContext& context, const QualifiedName& name) {
  check_new_name(context.schema, name);
  if (context.schema.get_store().find_entry({kEnum, kDomain, kTable, kView}, name.get_stored_name()))
    throw SqlException(sqlstate::kDuplicateObject,
                       fmt::format("type {} already exists", quote_for_message(name.name)));
}

CatalogEntry get_type_entry(TransactionContext& context, const std::string& name) {
  std::optional<CatalogEntry> domain = context.schema.get_store().find_entry({kDomain}, name);
  return domain ? std::move(*domain) : get_named_entry(context, kEnum, name);
}

Translation translate_generated_definition(TransactionContext& context, const std::string& text) {
  Translation translation;
  remove_error_position(
      [&] { translation = translate_statement(text, parse_statement(text), context.schema, {}); });
  return translation;
}

void run_unchecked_write(TransactionContext& context, const std::string& table, const std::string& text) {
  undo_table_changes(context, table);  // A RowTracker would miss the write.
  context.rows.clear_layouts();
  context.connection.run_with_option(SQLITE_DBCONFIG_ENABLE_TRIGGER, false, [&] {
    context.connection.run_with_option(SQLITE_DBCONFIG_ENABLE_FKEY, false, [&] {
      CompiledStatement(context, text, "ALTER TABLE", {.text = text}).run({}, nullptr);
    });
  });
}

void remove_error_position(absl::FunctionRef<void()> action) {
  try {
    action();
  } catch (const SqlException& exception) {
    Error error = exception.get_error();
    error.position = 0;
    throw SqlException(std::move(error));
  }
}

}  // namespace quorate::sql
