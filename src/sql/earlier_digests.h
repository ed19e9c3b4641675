// The digest of an earlier release's schema change covers the translated text of every definition. The
// translator repeats that text, except for the rare expressions whose translation it has corrected. After one
// of those, the log can only show whether a schema change succeeded, which suffices if it computes no rows.
#pragma once

#include <vector>

#include "dialect/command.h"

namespace quorate::sql {

// Whether no statement of `command` can read or compute the values of a row.
bool has_only_definitions(const Command& command);

// Returns each digest that the command would have if it had failed, after some of the results in `result`.
std::vector<Digest> list_failure_digests(const CommandResult& result);

}  // namespace quorate::sql
