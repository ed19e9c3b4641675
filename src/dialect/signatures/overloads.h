// Overload resolution.
#pragma once

#include <string>

#include "dialect/signatures/signature.h"

namespace quorate::sql {

using Signatures = std::vector<const Signature*>;

// The signatures of a function or operator, by its lower-case name.
const Signatures& find_signatures(const std::string& name);

// Whether any signature of `name` has `trait`.
bool has_signature_trait(const std::string& name, SignatureTrait trait);

// Applies PostgreSQL's rules to `arguments`, which are signature types, kUnknown for a flexible expression or
// kUntyped. Returns the best of `overloads`: none if the call does not exist, and several if it is ambiguous.
Signatures choose_signatures(const Signatures& overloads, std::span<const Type> arguments, bool is_operator);

}  // namespace quorate::sql
