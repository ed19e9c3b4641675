// The functions that read the catalog or the session's settings, such as format_type.
#pragma once

#include "dialect/catalog/system_tables.h"

namespace quorate::sql {

// Translations call each of them through this SQL function, whose first argument is the function's name.
// Views store such calls.
inline constexpr const char* kCatalogCallFunction = "quorate_catalog_call";

// Takes the arguments of kCatalogCallFunction.
Value call_catalog_function(const CatalogContext& context, std::span<Value> arguments);

}  // namespace quorate::sql
