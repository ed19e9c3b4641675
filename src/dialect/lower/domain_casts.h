#pragma once

#include "dialect/schema.h"
#include "dialect/syntax/syntax.h"

namespace quorate::sql {

// If the target of `cast` is a domain, restarts the translation with a cast to its base type inside its
// checks.
void lower_domain_cast(const Expression& cast, Schema& schema, const TokenCursor& cursor);

}  // namespace quorate::sql
