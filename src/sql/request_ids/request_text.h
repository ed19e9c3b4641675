// What a fingerprint covers of a statement's text. The front end has changed that text in ways that can
// differ between a request and its retry.
#pragma once

#include "sql/plan_cache.h"

namespace quorate::sql {

// Of a request whose password has been replaced by a verifier, whose salt depends on the cluster's secret: a
// slow hash of the password that does not.
inline constexpr const char* kPasswordDigestSetting = "quorate.password_digest";

// Lacks the options clause, and the name of the session's temporary schema. `buffer` may back the result.
std::string_view get_request_text(const StatementPlan& plan, std::string& buffer);

}  // namespace quorate::sql
