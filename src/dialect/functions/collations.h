// The orders of values that are held as text, and do not compare as their bytes do.
#pragma once

#include <span>
#include <string_view>

#include "dialect/types/value_type.h"

namespace quorate::sql {

// Indexes store the names and depend on the orders, so both are part of the database format.
struct Collation {
  const char* name;
  Type type;
  // Returns a negative number, 0 or a positive one. It is a total order of all strings, and never throws.
  int (*compare)(std::string_view left, std::string_view right);
};

std::span<const Collation> get_collations();

// Returns null if SQLite's own comparison is right for values of `type`.
const Collation* find_collation(const ValueType& type);

// Compares two values of `type` as PostgreSQL sorts them, with NULL last. Each has its stored form, or the
// form of an element in an array's stored form. A NUMERIC is an integer or has its exact form.
int compare_values(const Value& left, const Value& right, Type type);

// Like SQLite's own RTRIM, so get_collations lacks it.
extern const Collation kPaddedCollation;

}  // namespace quorate::sql
