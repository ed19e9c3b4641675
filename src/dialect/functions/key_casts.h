// The casts of a foreign key whose columns have different types: see patches/sqlite/foreign-key-cast.patch.
#pragma once

#include "dialect/types/types.h"

namespace quorate::sql {

// The SQL function that casts a value of `child` to `parent`, or null if their stored forms are compared.
const char* find_key_cast(const DeclaredType& child, const DeclaredType& parent);

// Likewise, but the child also refers to a parent that equals its stored form: see
// zero-affinity-parent.patch.
const char* find_optional_cast(const DeclaredType& child, const DeclaredType& parent);

// The collation of either function's bounds, or null for the parent's.
const char* find_bound_collation(const DeclaredType& child, const DeclaredType& parent);

// The SQL function that casts a value of `parent` to `child`, or null if a cascade can copy its stored form.
const char* find_cascade_cast(const DeclaredType& child, const DeclaredType& parent);

}  // namespace quorate::sql
