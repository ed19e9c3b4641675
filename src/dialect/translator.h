// Translates statements to SQLite's SQL and infers their types. Errors are SqlException.
//
// A translation stays valid until the schema or a procedure changes; that of a kDdl statement serves
// one execution.
#pragma once

#include <span>

#include "base/error.h"
#include "dialect/privilege.h"
#include "dialect/schema.h"
#include "dialect/types/value_type.h"

namespace quorate::sql {

// From `translated_offset` on, the translated text comes from the source at `source_offset`.
struct SourceMapping {
  size_t translated_offset = 0;
  size_t source_offset = 0;
};

// A parameter that the statement converts to the type of the column that it is written to.
struct ParameterAssignment {
  uint32_t parameter_number = 0;
  DeclaredType target;
};

// A parameter that is the whole value of a column in INSERT or SET.
struct ParameterColumn {
  uint32_t parameter_number = 0;
  std::string name;
};

// In a stored trigger, follows a spelled-out * whose rows DISTINCT or a set operation compares.
inline constexpr std::string_view kComparedStarComment = " /* quorate_compared_star */";

struct Translation {
  // One SQLite statement, without the options clause. Parameter n is ?n; some may not appear.
  std::string text;
  // Of a statement with writes in its WITH clause: the statements to run before `text`, of which only `text`,
  // `has_index_predicate` and the next two members are set. The rows of each, packed by
  // append_packed_values, are a further parameter of all later ones.
  std::vector<Translation> steps;
  // Of a step: where the later ones name its target, they do not see the rows that it has written there.
  bool tracks_changed_rows = false;
  bool is_merge_action = false;  // Of a step: its rows count as those of the statement.
  // One a parameter. Pass each value through convert_parameter_value before binding it.
  std::vector<Type> parameter_types;
  std::vector<ParameterColumn> parameter_columns;
  std::vector<ParameterAssignment> parameter_assignments;
  // If SQLite reports another column count, as for EXPLAIN, use its names and kUnknown.
  std::vector<Column> columns;
  // One a column, for convert_result_value.
  std::vector<DeclaredType> result_types;
  // Of a CALL whose arguments are all parameters or literals; `text` is then empty. Otherwise `text` is a
  // SELECT of the arguments. Only the literals are already converted to the procedure's parameter types.
  std::vector<Operand> call_arguments;
  // Of the columns of that SELECT, for convert_argument.
  std::vector<Type> argument_types;
  // Of CREATE TABLE AS: an untranslated CREATE TABLE with the query's columns. `text` is then the INSERT of
  // its rows, which can be prepared only once the table exists.
  std::string table_definition;
  // Of a stored trigger that is translated again: an INSERT without a column list lacks a conversion for a
  // column of its *, or selects a fixed number of columns that its table does not have.
  bool has_outdated_insert = false;
  // The statement has an ON CONFLICT (...) WHERE.
  bool has_index_predicate = false;
  // Of CREATE: the object's stored name, and whether it has IF NOT EXISTS.
  std::string created_name;
  bool is_conditional = false;
  // Of ADD COLUMN: the table constraints to append afterwards, each behind a comma.
  std::string added_constraints;
  std::vector<SourceMapping> source_map;
  std::vector<RelationAccess> accesses;  // Those of `steps` too.
};

// Translates a kRead, kWrite, kDdl or kCall statement. `parsed` is parse_statement(text). The columns of a
// CALL are left empty: they are those of the procedure's last statement.
//
// kCopyTo gives its query. kCopyFrom gives a one-row INSERT with one parameter a column, and `columns`
// describes those columns, for CopyReader.
//
// Typing::kLoose is for a definition that was written for SQLite.
Translation translate_statement(std::string_view text, const ParsedStatement& parsed, Schema& schema,
                                std::span<const Type> declared_types, Typing typing = Typing::kStrict);

// Translates one of `procedure.statements`. The procedure's nth parameter is ?n.
Translation translate_procedure_statement(std::string_view text, const ProcedureDetails& procedure,
                                          Schema& schema);

// Maps sqlite3_error_offset to Error::position. `text` is the source of `translation`.
uint32_t get_source_position(std::string_view text, const Translation& translation, size_t error_offset);

}  // namespace quorate::sql
