#include "sql/schema/bound_functions.h"

#include "dialect/catalog/source_names.h"
#include "dialect/catalog/sql_function.h"
#include "dialect/lower/function_calls.h"
#include "dialect/resolve/scope.h"
#include "dialect/syntax/statement_parsers.h"
#include "sql/schema/dependents.h"

namespace quorate::sql {
namespace {

using enum ObjectKind;

bool has_bound_name(const SqlFunction& function, const CatalogEntry& object) {
  const NameRole role = object.kind == kFunction                         ? NameRole::kFunction
                        : object.kind == kEnum || object.kind == kDomain ? NameRole::kType
                                                                         : NameRole::kRelation;
  const auto names_object = [&](const std::string& text, TextSyntax syntax) {
    return list_named_objects(text, syntax, role).contains(to_lower(object.name));
  };
  return (!function.has_string_body && names_object(function.query, TextSyntax::kStatement)) ||
         std::ranges::any_of(function.parameters, [&](const FunctionParameter& parameter) {
           return names_object(parameter.default_sql, TextSyntax::kExpressions);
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
  return std::ranges::any_of(
      parse_names(cursor, TextSyntax::kStatement).columns, [&](const ReferenceUse& reference) {
        return reference.range.end == reference.range.begin + 1 && has_last_name(cursor, reference, name);
      });
}

// Whether a new column could change the body's result through a natural join or a *. It cannot in
// EXISTS (SELECT * ...), or behind the result's columns in a body that reads one table.
bool depends_on_column_set(const SqlFunction& function) {
  const TokenCursor cursor(function.query);
  const ParsedNames names = parse_names(cursor, TextSyntax::kStatement);
  const bool has_one_table =
      std::ranges::count(names.objects, NameRole::kRelation, &ObjectPosition::role) == 1;
  const auto is_harmful_star = [&](const ReferenceUse& star) {
    return !has_one_table || star.range.begin != 1 || star.range.end != 2 || !cursor.get_token(2).is("FROM");
  };
  const auto is_whole_row = [&](const ReferenceUse& reference) {
    return has_last_name(cursor, reference, "*");
  };
  return !names.column_set_blocks.empty() || std::ranges::any_of(names.stars, is_harmful_star) ||
         std::ranges::any_of(names.columns, is_whole_row);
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
