#include "sql/schema/function_definition.h"

#include "base/sqlstate.h"
#include "dialect/catalog/sql_function.h"
#include "dialect/catalog/typed_literals.h"
#include "dialect/functions/text.h"
#include "dialect/lower/function_calls.h"
#include "dialect/signatures/overloads.h"
#include "dialect/syntax/string_forms.h"
#include "dialect/syntax/table_names.h"
#include "sql/schema/definition_sources.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/grants.h"

namespace quorate::sql {
namespace {

using enum ObjectKind;

// The parts that CREATE OR REPLACE must keep.
std::vector<std::string> list_types(const SqlFunction& function) {
  std::vector<std::string> types;
  const auto add_type = [&](const std::string& sql) {
    const Type type = parse_written_type(sql).type;
    types.push_back(type != Type::kUnknown ? format_type_name({type}) : to_lower(sql));
  };
  for (const FunctionParameter& parameter : function.parameters) add_type(parameter.type_sql);
  types.emplace_back(function.returns_set ? "SETOF" : "");
  add_type(function.result_sql);
  for (const FunctionParameter& column : function.result_columns) add_type(column.type_sql);
  return types;
}

// A dump creates functions before the tables and the functions that they use.
void check_new_query(TransactionContext& context, const CatalogEntry& entry) {
  try {
    check_function_query(entry, context.schema);
  } catch (const SqlException& exception) {
    const std::string& code = exception.get_error().sqlstate;
    if (code != sqlstate::kUndefinedTable && code != sqlstate::kUndefinedFunction) throw;
  }
}

}  // namespace

void create_function(TransactionContext& context, TokenCursor& cursor) {
  cursor.expect_token("CREATE");
  const bool replaces = cursor.accept_sequence({"OR", "REPLACE"});
  cursor.expect_token("FUNCTION");
  const QualifiedName name = read_qualified_name(cursor);
  check_new_name(context.schema, name);
  const uint32_t begin = cursor.get_index();
  const SqlFunction function = parse_sql_function(cursor);
  if (!find_signatures(to_lower(name.name)).empty() || to_lower(name.name).starts_with("quorate_"))
    cursor.throw_unsupported(begin - 1, "a function with the name of a built-in one");
  CatalogStore& store = context.schema.get_store();
  std::optional<CatalogEntry> entry = store.find_entry({kFunction}, name.get_stored_name());
  if (entry && list_types(parse_sql_function(*entry)) != list_types(function))
    cursor.throw_unsupported(begin - 1, "a second function of this name, or a change of its types,",
                             "Drop the function first.");
  if (entry && !replaces)
    throw SqlException(sqlstate::kDuplicateFunction,
                       fmt::format("function {} already exists", quote_for_message(name.name)));
  const std::string change = fmt::format("replace function {}", quote_for_message(name.name));
  const std::string source =
      pin_time_constants(context.schema, {},
                         {.kind = kFunction,
                          .name = name.get_stored_name(),
                          .source = simplify_string_forms(cursor.get_text(cursor.get_range_from(begin)))});
  const bool is_changed = entry && entry->source != source;
  const std::vector<SchemaObject> users =
      is_changed ? list_function_users(context, *entry, change) : std::vector<SchemaObject>();
  if (!entry) entry = {.kind = kFunction, .name = name.get_stored_name()};
  entry->source = source;
  check_new_query(context, store.add_entry(*entry));
  retranslate_objects(context, users, change);
}

void alter_function(TransactionContext& context, TokenCursor& cursor) {
  cursor.accept_sequence({"ALTER", "FUNCTION"});
  CatalogEntry function = get_named_entry(context, kFunction, read_qualified_name(cursor).get_stored_name());
  if (cursor.peek_token().is("(")) cursor.skip_parentheses();
  if (!accept_owner_change(context, function, cursor))
    cursor.throw_unsupported(cursor.get_index(), "this form of ALTER FUNCTION");
}

std::vector<SchemaObject> list_function_users(TransactionContext& context, const CatalogEntry& function,
                                              std::string_view change,
                                              const std::set<int64_t>& dropped_oids) {
  const std::vector<CatalogEntry> entries = context.schema.get_store().list_entries();
  const auto get_bare_name = [&](const CatalogEntry& entry) {
    return to_lower(split_stored_name(context.schema, entry.name).name);
  };
  std::set<std::string> names = {get_bare_name(function)};
  for (size_t earlier_count = 0; std::exchange(earlier_count, names.size()) != names.size();) {
    for (const CatalogEntry& entry : entries) {
      if (entry.kind == kFunction && calls_any(parse_sql_function(entry).query, names))
        names.insert(get_bare_name(entry));
    }
  }
  std::vector<SchemaObject> users;
  for (const CatalogEntry& entry : entries) {
    if (entry.kind == kFunction || !calls_any(entry.source, names)) continue;
    if (dropped_oids.contains(entry.parent_oid)) continue;
    if (entry.kind != kView && entry.kind != kTrigger)
      throw_dependent_error(change,
                            entry.kind == kColumn  ? "column"
                            : entry.kind == kIndex ? "index"
                                                   : "constraint",
                            entry.name);
    std::ranges::copy_if(
        context.schema.list_objects(), std::back_inserter(users), [&](const SchemaObject& object) {
          return object.type == describe_kind(entry.kind) && equals_ignoring_case(object.name, entry.name);
        });
  }
  return users;
}

}  // namespace quorate::sql
