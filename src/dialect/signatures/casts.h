// PostgreSQL's casts between the supported types.
#pragma once

#include <optional>

#include "dialect/types/types.h"

namespace quorate::sql {

// Each context also allows the casts of the earlier ones.
enum class CastContext : uint8_t { kImplicit, kAssignment, kExplicit };

// The type by which signatures and casts know `type`.
inline Type get_signature_type(const DeclaredType& type) {
  return type.resolves_as_int4 ? Type::kInt4 : type.type;
}

// The following take signature types.
bool has_cast(Type source, Type target, CastContext context);

// The preferred type of the category of `type`, such as kFloat8 for any number. It identifies the category.
Type get_preferred_type(Type type);

// The type of a CASE or UNION of both types, if there is one.
std::optional<Type> find_common_type(Type first, Type second);

}  // namespace quorate::sql
