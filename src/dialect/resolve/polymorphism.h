#pragma once

#include "dialect/resolve/coercer.h"
#include "dialect/signatures/signature.h"

namespace quorate::sql {

// Converts the kAnyArray and kAnyElement arguments of `call` to one element type. Returns the array type, or
// kUnknown if `signature` has no such parameter.
Type unify_polymorphic_arguments(Expression& call, const Signature& signature, Coercer& coercer,
                                 const TokenCursor& cursor);

[[noreturn]] void refuse_unknown_polymorphic_type(const Expression& call, const TokenCursor& cursor);

// The array type whose elements can hold the resolved `element`, which gets the form that they have.
Type prepare_array_element(Expression& element, Coercer& coercer, const TokenCursor& cursor);

// Gives `value` the form in which functions take it together with its type's OID, and returns that type.
Type prepare_typed_value(Expression& value, Coercer& coercer);

// Converts `value` to the text of to_json.
void convert_to_json_text(Expression& value, Coercer& coercer);

}  // namespace quorate::sql
