// The statements that read or change settings. Errors are SqlException.
#pragma once

#include "pgwire/session/session_context.h"

namespace quorate::pgwire {

// Returns the columns and parameter types of SHOW and of a session function, and none for other statements.
sql::StatementDescription describe_session_statement(const SessionContext& context,
                                                     const sql::ParsedStatement& parsed);

// Applies the modes of BEGIN or SET TRANSACTION, or with `is_session_default` of SET SESSION CHARACTERISTICS.
void apply_transaction_modes(SessionContext& context, const sql::TransactionDetails& modes,
                             bool is_session_default);

// Runs SET or RESET.
void run_set(SessionContext& context, const sql::ParsedStatement& parsed);

// Each adds its rows to `portal.result`.
void run_show(const SessionContext& context, Portal& portal);
void run_session_function(SessionContext& context, Portal& portal);

// Returns the arguments of a session function, converted to its parameter types.
std::vector<sql::Value> get_function_arguments(const sql::SessionFunctionDetails& call, const Portal& portal);
// Makes `value` the one row of the portal's session function.
void set_function_result(Portal& portal, sql::Value value);

// See ParsedStatement::setting_changes.
void apply_setting_changes(SessionContext& context, Portal& portal);

void send_warning(SessionContext& context, const char* sqlstate, std::string message);

}  // namespace quorate::pgwire
