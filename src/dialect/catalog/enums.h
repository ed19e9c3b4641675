// An enum is a Type whose value is its OID. A value is stored as its label, so equality and indexes need
// nothing more. An order needs the collation that has the name from format_enum_name.
#pragma once

#include "dialect/schema.h"

namespace quorate::sql {

// Takes a text and the result of format_enum_name, and applies check_label.
inline constexpr const char* kLabelCheckFunction = "quorate_label";
// Takes the same arguments, and applies format_ordered_label.
inline constexpr const char* kOrderedLabelFunction = "quorate_ordered_label";

// Throws 22P02 unless `text` is a label of the enum, or an array of labels if `type` is its array type.
void check_label(Schema& schema, Type type, const std::string& text);

// How a client's statement names `type`. Empty for an untyped column.
std::string format_written_type(Schema& schema, const DeclaredType& type);

// pg_enum.enumsortorder.
float get_sort_order(const CatalogEntry& label);

}  // namespace quorate::sql
