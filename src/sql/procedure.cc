#include "sql/procedure.h"

#include "base/sqlstate.h"
#include "dialect/types/call_argument.h"
#include "sql/privilege_check.h"
#include "sql/request_ids/former_procedures.h"
#include "sql/schema/dropped_columns.h"
#include "sqlite/authorizer.h"

namespace quorate::sql {
namespace {

// The tables that a procedure uses may be created after it, so other errors wait for its call.
void check_procedure_syntax(TransactionContext& context, const ProcedureDetails& procedure) {
  ProcedurePlan plan(procedure);
  for (size_t index = 0; index < procedure.statements.size(); ++index) {
    try {
      plan.compile_statement(context, index);
    } catch (const SqlException& exception) {
      const std::string& code = exception.get_error().sqlstate;
      if (code == sqlstate::kSyntaxError || code == sqlstate::kUndefinedParameter) throw;
    }
  }
}

}  // namespace

void convert_call_arguments(const ProcedureDetails& procedure, std::span<Value> arguments,
                            std::span<const Type> source_types) {
  if (arguments.size() != procedure.parameters.size()) {
    throw SqlException(sqlstate::kUndefinedFunction,
                       fmt::format("procedure \"{}\" takes {} arguments, but got {}", procedure.name,
                                   procedure.parameters.size(), arguments.size()));
  }
  for (size_t index = 0; index < arguments.size(); ++index) {
    try {
      convert_argument(arguments[index], index < source_types.size() ? source_types[index] : Type::kUnknown,
                       procedure.parameters[index].type);
    } catch (const SqlException& exception) {
      Error error = exception.get_error();
      error.detail =
          fmt::format("In parameter {} of procedure {}.", procedure.parameters[index].name, procedure.name);
      throw SqlException(std::move(error));
    }
  }
}

void remove_numeric_scales(const ProcedureDetails& procedure, std::span<Value> arguments) {
  for (size_t index = 0; index < arguments.size(); ++index) {
    if (procedure.parameters[index].type.type == Type::kNumeric)
      convert_value(arguments[index], Type::kNumeric);
  }
}

void call_procedure(TransactionContext& context, ProcedurePlan& procedure, std::span<const Value> arguments,
                    StatementResult* result) {
  check_privileges(context, ObjectKind::kProcedure, procedure.get_details().name, kExecute);
  const size_t statement_count = procedure.get_details().statements.size();
  for (size_t index = 0; index < statement_count; ++index) {
    procedure.compile_statement(context, index)
        .run(arguments, index + 1 == statement_count ? result : nullptr);
  }
}

void create_procedure(TransactionContext& context, std::string_view text, const ProcedureDetails& procedure) {
  if (!procedure.or_replace && context.schema.find_procedure(procedure.name) != nullptr) {
    throw SqlException(sqlstate::kDuplicateFunction,
                       fmt::format("procedure \"{}\" already exists", procedure.name));
  }
  check_procedure_syntax(context, procedure);
  check_new_procedure(context, procedure);
  retain_procedure_definition(context, procedure.name);
  context.connection.run_query(fmt::format(
      "CREATE TABLE IF NOT EXISTS {} (name TEXT PRIMARY KEY, definition TEXT NOT NULL) WITHOUT ROWID",
      kProcedureTable));
  context.connection.run_query(fmt::format("REPLACE INTO {} VALUES (?1, ?2)", kProcedureTable),
                               {procedure.name, format_stored_procedure(text)});
}

void drop_procedure(TransactionContext& context, const ProcedureDetails& procedure) {
  if (procedure.if_exists && context.schema.find_procedure(procedure.name) == nullptr) return;
  if (!procedure.signature.empty() &&
      !has_signature(context.schema.get_procedure(procedure.name), procedure.signature)) {
    if (procedure.if_exists) return;
    throw SqlException(
        sqlstate::kUndefinedFunction,
        fmt::format("procedure \"{}\" with these parameter types does not exist", procedure.name));
  }
  record_dropped_procedure(context, context.schema.get_procedure(procedure.name));
  retain_procedure_definition(context, procedure.name);
  context.connection.run_query(fmt::format("DELETE FROM {} WHERE name = ?1", kProcedureTable),
                               {context.schema.get_procedure(procedure.name).name});
}

}  // namespace quorate::sql
