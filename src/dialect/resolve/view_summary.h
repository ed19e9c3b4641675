// A view is stored as its translation, from which its types cannot be derived again. So the stored text
// records what resolution found, in a comment. Its syntax is part of the database format.
#pragma once

#include "dialect/resolve/scope.h"

namespace quorate::sql {

struct ViewSummary {
  Expansion expansion;
  ResolvedColumns columns;  // Only their types, expansions and foldings are recorded.
};

std::string format_view_summary(const ViewSummary& summary);

// Returns nothing if `view_sql` has no valid summary.
std::optional<ViewSummary> parse_view_summary(std::string_view view_sql);

std::string remove_view_summary(std::string_view view_sql);

}  // namespace quorate::sql
