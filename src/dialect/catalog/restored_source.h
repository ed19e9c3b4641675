// Releases up to 0.3.0 stored only the translation of a definition, whose internal functions no dump can
// have.
#pragma once

#include <string>
#include <string_view>

#include "dialect/catalog/catalog.h"

namespace quorate::sql {

// Returns an expression, a query or an index's body with PostgreSQL's functions, operators and casts in place
// of the internal ones. A call stays as it is if no signature tells its meaning.
std::string restore_source(std::string_view translation);

// Likewise for a view's query. Its constants have lost their types, so the result is cast to those of
// `columns`.
std::string restore_view_source(std::string_view translation, std::span<const CatalogColumn> columns);

}  // namespace quorate::sql
