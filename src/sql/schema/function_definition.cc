#include "sql/schema/function_definition.h"

#include <ranges>

#include "base/sqlstate.h"
#include "dialect/catalog/sequences.h"
#include "dialect/catalog/source_names.h"
#include "dialect/catalog/sql_function.h"
#include "dialect/catalog/typed_literals.h"
#include "dialect/functions/text.h"
#include "dialect/lower/function_calls.h"
#include "dialect/signatures/overloads.h"
#include "dialect/syntax/string_forms.h"
#include "sql/schema/definition_sources.h"
#include "sql/schema/definition_support.h"
#include "sql/schema/grants.h"
#include "sql/schema/table_storage.h"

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

bool names_table_without_key(TransactionContext& context, const CatalogEntry& function) {
  return std::ranges::any_of(list_named_objects(function, NameRole::kRelation), [&](const std::string& name) {
    const std::optional<CatalogEntry> table = context.schema.get_store().find_entry({kTable}, name);
    return table && load_stored_table(context, table->name).find_primary_key() == nullptr;
  });
}

// A dump can create a function before the tables and the functions that it uses, before the rows of a
// materialized view, and before the primary key on which its GROUP BY relies.
void check_new_query(TransactionContext& context, const CatalogEntry& entry) {
  try {
    check_function_query(entry, context.schema);
  } catch (const SqlException& exception) {
    const std::string& code = exception.get_error().sqlstate;
    if (code != sqlstate::kUndefinedTable && code != sqlstate::kUndefinedFunction &&
        code != sqlstate::kObjectNotInPrerequisiteState &&
        !(code == sqlstate::kGroupingError && names_table_without_key(context, entry)))
      throw;
  }
}

// The definitions other than functions that call any of `names`, also through other functions. Stored names
// are in lower case.
std::vector<CatalogEntry> list_callers(TransactionContext& context, std::set<std::string> names) {
  std::vector<CatalogEntry> callers;
  std::multimap<std::string, CatalogEntry> calls;
  for (const CatalogEntry& entry : context.schema.get_store().list_entries()) {
    for (const std::string& name : list_named_objects(entry, NameRole::kFunction)) calls.emplace(name, entry);
  }
  std::map<int64_t, CatalogEntry> callers_by_oid;
  for (std::vector<std::string> pending(names.begin(), names.end()); !pending.empty();) {
    const auto [begin, end] = calls.equal_range(pending.back());
    pending.pop_back();
    for (const auto& [name, entry] : std::ranges::subrange(begin, end)) {
      if (entry.kind != kFunction) callers_by_oid.emplace(entry.oid, entry);
      if (entry.kind == kFunction && names.insert(to_lower(entry.name)).second)
        pending.push_back(to_lower(entry.name));
    }
  }
  callers.reserve(callers_by_oid.size());
  for (auto& [oid, entry] : callers_by_oid) callers.push_back(std::move(entry));
  return callers;
}

// Release 0.4.0 erased the source of a view or a trigger that could not follow a rename. If that is younger
// than `function`, its translation may have the function's body.
void check_no_unknown_callers(TransactionContext& context, const CatalogEntry& function,
                              std::string_view change) {
  for (const CatalogEntry& entry : context.schema.get_store().list_entries()) {
    if ((entry.kind != kView && entry.kind != kTrigger) || entry.oid < function.oid ||
        !entry.source.empty() || entry.has_property(property::kFormerSource))
      continue;
    const std::string dependent =
        fmt::format("{} {}", describe_kind(entry.kind), quote_for_message(entry.name));
    throw SqlException(Error{.sqlstate = kDependentObjectsStillExist,
                             .message = fmt::format("cannot {} because {} may call it", change, dependent),
                             .detail = "An earlier release has not kept its text.",
                             .hint = fmt::format("Drop {}, and create it again.", dependent)});
  }
}

// Whether each sequence exists from which the default of `column` would now draw.
bool has_all_sequences(TransactionContext& context, const CatalogEntry& column) {
  try {
    return std::ranges::all_of(
        list_drawn_sequences(translate_generated_definition(context, "SELECT " + column.source).text),
        [&](const std::string& name) { return find_relation_entry(context, name).has_value(); });
  } catch (const SqlException& exception) {
    if (!is_definition_error(exception.get_error())) throw;
    return false;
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
  if (is_changed) check_no_unknown_callers(context, *entry, change);
  const std::vector<SchemaObject> users =
      is_changed ? list_function_users(context, *entry, change) : std::vector<SchemaObject>();
  if (!entry) entry = {.kind = kFunction, .name = name.get_stored_name()};
  entry->source = source;
  check_new_query(context, store.add_entry(*entry));
  retranslate_objects(context, users, change, /*may_read_other_tables=*/true);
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
  std::vector<SchemaObject> users;
  for (const CatalogEntry& entry : list_callers(context, {to_lower(function.name)})) {
    if (dropped_oids.contains(entry.parent_oid) ||
        (entry.kind == kDomain && dropped_oids.contains(entry.oid)))
      continue;
    if (entry.kind != kView && entry.kind != kTrigger)
      throw_dependent_error(change,
                            entry.kind == kColumn       ? "column"
                            : entry.kind == kConstraint ? "constraint"
                                                        : describe_kind(entry.kind),
                            entry.name);
    users.push_back(load_schema_object(context, entry));
  }
  return users;
}

void refresh_string_bodies(TransactionContext& context, std::string_view verb, std::string_view text) {
  const bool is_schema = verb == "ALTER SCHEMA";
  if (!(verb.starts_with("CREATE") || verb.starts_with("ALTER")) ||
      !(is_schema || Token{.text = verb.substr(verb.rfind(' ') + 1)}.is_any(
                         {"TABLE", "VIEW", "SEQUENCE", "TYPE", "DOMAIN"})))
    return;
  CatalogStore& store = context.schema.get_store();
  const std::vector<CatalogEntry> functions = store.list_children(0, kFunction);
  if (functions.empty()) return;
  // The subject's name, and the new one that ends a rename.
  const TokenCursor cursor(text);
  std::set<std::string> bare_names = {
      to_lower(unquote_token(cursor.get_token(cursor.get_token_count() - 1)))};
  if (!is_schema) {
    const std::string subject = get_stored_name(cursor, list_object_positions(cursor).at(0));
    if (is_temporary_name(subject)) return;
    bare_names.insert(split_stored_name(context.schema, subject).name);
  }
  std::set<std::string> names;
  for (const CatalogEntry& entry : functions) {
    const SqlFunction function = parse_sql_function(entry);
    if (!function.has_string_body) continue;
    // A sequence's name is inside a string.
    const auto is_named = [&, body = to_lower(function.query)](const std::string& name) {
      return body.find(name) != std::string::npos || contains_character(name, '"');
    };
    if (is_schema || std::ranges::any_of(bare_names, is_named)) names.insert(to_lower(entry.name));
  }
  if (names.empty()) return;
  context.schema.clear();
  const bool is_move = cursor.get_token(cursor.get_token_count() - 2).is_any({"TO", "SCHEMA"});
  const std::string change = "rename an object that the body of a function names";
  for (const CatalogEntry& entry : list_callers(context, names)) {
    if (entry.kind == kView || entry.kind == kTrigger) {
      if (can_translate(context, {}, entry) || (entry.source.empty() && is_move))
        retranslate_objects(context, std::array{load_schema_object(context, entry)}, change,
                            /*may_read_other_tables=*/true);
    } else if (entry.kind == kColumn && has_all_sequences(context, entry)) {
      const std::vector<CatalogEntry> tables = store.list_children(0, kTable);
      try_retranslate_default(context, *std::ranges::find(tables, entry.parent_oid, &CatalogEntry::oid),
                              entry);
    }
  }
}

}  // namespace quorate::sql
