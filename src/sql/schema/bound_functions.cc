#include "sql/schema/bound_functions.h"

#include "dialect/catalog/source_text.h"
#include "dialect/catalog/sql_function.h"
#include "dialect/lower/function_calls.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/object_positions.h"
#include "dialect/syntax/statement_parsers.h"
#include "sql/schema/dependents.h"

namespace quorate::sql {
namespace {

using enum ObjectKind;

bool has_bound_name(const SqlFunction& function, const CatalogEntry& object) {
  if (function.has_string_body) return false;
  const NameRole role = object.kind == kFunction                         ? NameRole::kFunction
                        : object.kind == kEnum || object.kind == kDomain ? NameRole::kType
                                                                         : NameRole::kRelation;
  TokenCursor cursor(function.query);
  return std::ranges::any_of(list_object_positions(cursor), [&](const ObjectPosition& position) {
    cursor.set_index(position.index);
    if (position.role != NameRole::kRelationText)
      return position.role == role && equals_ignoring_case(read_object_name(cursor), object.name);
    const std::string name = to_lower(unquote_token(cursor.peek_token()));
    const std::string expected = to_lower(object.name);
    return role == NameRole::kRelation && (name == expected || name == "public." + expected);
  });
}

bool has_signature_type(const SqlFunction& function, const CatalogEntry& object) {
  const auto names_object = [&](const std::string& type_sql) {
    if (type_sql.empty() || parse_written_type(type_sql).type != Type::kUnknown) return false;
    TokenCursor cursor(type_sql);
    return equals_ignoring_case(read_object_name(cursor), object.name);
  };
  return object.kind != kFunction && object.kind != kSequence &&
         (names_object(function.result_sql) ||
          std::ranges::any_of(function.parameters, names_object, &FunctionParameter::type_sql) ||
          std::ranges::any_of(function.result_columns, names_object, &FunctionParameter::type_sql));
}

// Whether the body can refer to a column as `name`, without a table's name.
bool has_unqualified_name(const SqlFunction& function, const std::string& name) {
  const TokenCursor cursor(function.query);
  std::set<uint32_t> object_indexes;
  for (const ObjectPosition& position : list_object_positions(cursor)) object_indexes.insert(position.index);
  for (uint32_t index = 1; index < cursor.get_token_count(); ++index) {
    const Token& token = cursor.get_token(index);
    if (token.is_identifier() && equals_ignoring_case(unquote_token(token), name) &&
        !object_indexes.contains(index) && !cursor.get_token(index - 1).is_any({".", "AS", "::"}) &&
        !cursor.get_token(index + 1).is_any({".", "("}))
      return true;
  }
  return false;
}

// Whether a new column could change the body's result through a natural join or a *. It cannot in
// EXISTS (SELECT * ...), or behind the result's columns in a body that reads one table.
bool depends_on_column_set(const SqlFunction& function) {
  const TokenCursor cursor(function.query);
  const bool has_one_table =
      std::ranges::count(list_object_positions(cursor), NameRole::kRelation, &ObjectPosition::role) == 1;
  for (uint32_t index = 1; index < cursor.get_token_count(); ++index) {
    const Token& previous = cursor.get_token(index - 1);
    if (previous.is("NATURAL")) return true;
    if (!cursor.get_token(index).is("*") || !previous.is_any({"SELECT", "DISTINCT", "ALL", ",", "."}))
      continue;
    const bool is_harmless = previous.is("SELECT") && cursor.get_token(index + 1).is("FROM") &&
                             (index == 1 ? has_one_table : cursor.get_token(index - 3).is("EXISTS"));
    if (!is_harmless) return true;
  }
  return false;
}

// A body that does not compile reads nothing.
bool reads_column(TransactionContext& context, const CatalogEntry& function, const CatalogEntry& relation,
                  const std::string& column) {
  try {
    // SQLite reports only the accesses of a named query.
    const std::string statement = fmt::format("EXPLAIN WITH quorate_body AS ({}) SELECT * FROM quorate_body",
                                              check_function_query(function, context.schema));
    return std::ranges::any_of(context.connection.list_nested_accesses(statement),
                               [&](const ColumnAccess& access) {
                                 return equals_ignoring_case(access.table, relation.name) &&
                                        equals_ignoring_case(access.column, column);
                               });
  } catch (const SqlException& exception) {
    if (!exception.get_error().sqlstate.starts_with("42")) throw;
    return false;
  }
}

template <typename Predicate>
std::vector<CatalogEntry> list_functions(TransactionContext& context, Predicate is_match) {
  std::vector<CatalogEntry> entries = context.schema.get_store().list_children(0, kFunction);
  std::erase_if(entries,
                [&](const CatalogEntry& entry) { return !is_match(entry, parse_sql_function(entry)); });
  return entries;
}

}  // namespace

std::vector<CatalogEntry> list_bound_functions(TransactionContext& context, const CatalogEntry& object) {
  return list_functions(context, [&](const CatalogEntry& entry, const SqlFunction& function) {
    return entry.oid != object.oid &&
           (has_bound_name(function, object) || has_signature_type(function, object));
  });
}

std::vector<CatalogEntry> list_column_functions(TransactionContext& context, const CatalogEntry& relation,
                                                const std::string& column) {
  return list_functions(context, [&](const CatalogEntry& entry, const SqlFunction& function) {
    return has_bound_name(function, relation) && reads_column(context, entry, relation, column);
  });
}

void check_new_column_unbound(TransactionContext& context, const CatalogEntry& relation,
                              const std::string& column) {
  const auto functions = list_functions(context, [&](const CatalogEntry&, const SqlFunction& function) {
    return has_bound_name(function, relation) &&
           (find_by_name(function.parameters, column) != nullptr || has_unqualified_name(function, column) ||
            depends_on_column_set(function));
  });
  if (!functions.empty())
    throw_dependent_error(fmt::format(R"(give "{}" a column "{}")", relation.name, column), "function",
                          functions.front().name);
}

}  // namespace quorate::sql
