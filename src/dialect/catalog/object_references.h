// Converts between OIDs and names for regclass and the like: the types for which is_object_name_type holds.
#pragma once

#include "dialect/catalog/system_tables.h"

namespace quorate::sql {

// Returns nothing if `text` names no object. It may be an OID in digits.
std::optional<int64_t> find_object_oid(const CatalogContext& context, Type type, const std::string& text);
// Throws 42P01, 42704, 42883 or 3F000 instead.
int64_t get_object_oid(const CatalogContext& context, Type type, const std::string& text);

// Returns the digits of an OID that no object has.
std::string format_object_name(const CatalogContext& context, Type type, int64_t oid);

}  // namespace quorate::sql
