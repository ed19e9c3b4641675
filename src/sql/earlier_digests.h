// The digest of a schema change covers the translated text of every definition, which differs between
// releases. So the log of an earlier release can only show whether such a command succeeded. That suffices
// unless it calls a random or math function or nextval(), whose results may differ too.
#pragma once

#include <vector>

#include "dialect/command.h"

namespace quorate::sql {

// Returns each digest that the command would have if it had failed, after some of the results in `result`.
std::vector<Digest> list_failure_digests(const CommandResult& result);

}  // namespace quorate::sql
