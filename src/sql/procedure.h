#pragma once

#include "sql/plan_cache.h"

namespace quorate::sql {

// Checks the number of `arguments`, and converts each to its parameter's type. `source_types` are as for
// convert_argument, and a missing one is kUnknown.
void convert_call_arguments(const ProcedureDetails& procedure, std::span<Value> arguments,
                            std::span<const Type> source_types = {});
// Makes converted arguments of equal value identical, such as 1.50 and 1.5.
void remove_numeric_scales(const ProcedureDetails& procedure, std::span<Value> arguments);

// `arguments` are converted. Stores the rows of the last statement in `result` unless that is null.
void call_procedure(TransactionContext& context, ProcedurePlan& procedure, std::span<const Value> arguments,
                    StatementResult* result);

// These run as DDL. `text` is the CREATE PROCEDURE statement.
void create_procedure(TransactionContext& context, std::string_view text, const ProcedureDetails& procedure);
void drop_procedure(TransactionContext& context, const ProcedureDetails& procedure);

}  // namespace quorate::sql
