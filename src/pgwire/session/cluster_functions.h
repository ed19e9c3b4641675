// The functions with which an administrator changes the master or the membership.
#pragma once

#include "pgwire/session/session_context.h"

namespace quorate::pgwire {

bool is_cluster_function(const sql::ParsedStatement& parsed);

// Checks the user's role, waits for the outcome and sets `portal.result`. Throws SqlException.
Task<> run_cluster_function(SessionContext& context, Portal& portal);

}  // namespace quorate::pgwire
