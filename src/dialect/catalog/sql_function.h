// A function in the language SQL. Its entry's source is its CREATE FUNCTION statement from the parameter list
// on.
#pragma once

#include "dialect/catalog/catalog_entry.h"
#include "dialect/syntax/token_cursor.h"

namespace quorate::sql {

struct FunctionParameter {
  std::string name;  // May be empty.
  std::string type_sql;
  std::string default_sql;
  // The first tokens of those two in the definition.
  uint32_t type_index = 0;
  uint32_t default_index = 0;
};

struct SqlFunction {
  std::vector<FunctionParameter> parameters;
  std::vector<FunctionParameter> result_columns;  // Of RETURNS TABLE.
  std::string result_sql;                         // Otherwise a type, or a table's name.
  bool returns_set = false;
  bool is_strict = false;
  char volatility = 'v';                   // pg_proc.provolatile
  std::string body;                        // As it is written.
  bool has_string_body = false;            // Its names are looked up at each call.
  std::optional<std::string> search_path;  // Of SET search_path.
  std::string query;                       // The one statement of `body`.
  // The first tokens of `result_sql`, and of a body other than a string behind its RETURN or BEGIN ATOMIC.
  uint32_t result_index = 0;
  uint32_t body_index = 0;
};

// `cursor` is at the parameter list. Throws SqlException, with 0A000 for a function that is more than one
// query.
SqlFunction parse_sql_function(TokenCursor& cursor);
SqlFunction parse_sql_function(const CatalogEntry& entry);

// As in CREATE FUNCTION, without parentheses.
std::string format_parameters(std::span<const FunctionParameter> parameters, bool has_defaults);
// As behind RETURNS.
std::string format_result_type(const SqlFunction& function);

}  // namespace quorate::sql
