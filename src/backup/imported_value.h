#pragma once

#include "dialect/types/types.h"

namespace quorate::backup {

// Converts a value of a SQLite file to the stored form of `type`. Only its spelling may change, as in
// '2026-04-15T10:00:00.000'. Throws SqlException if it does not fit, or if a write would round it.
void convert_imported_value(sql::Value& value, const sql::DeclaredType& type);

// Throws SqlException if an INSERT could not assign `value`, which a default gave in the SQLite file, to
// `type`.
void check_default_value(sql::Value value, const sql::DeclaredType& type);

// Whether a generated column's value in a SQLite file equals the one that Quorate has computed, apart from
// spelling and the rounding error of a double. Throws SqlException if `original` does not fit `type`.
bool is_same_generated_value(const sql::Value& original, const sql::Value& computed,
                             const sql::DeclaredType& type);

}  // namespace quorate::backup
