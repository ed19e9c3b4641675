#include "dialect/resolve/polymorphism.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/signatures/casts.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

using enum Type;

Type require_array_type(Type element_type, uint32_t token_index, const TokenCursor& cursor) {
  const Type array_type = get_array_type(element_type);
  if (array_type != kUnknown) return array_type;
  cursor.throw_unsupported(
      token_index,
      get_element_type(element_type) != kUnknown ? "an array of several dimensions"
                                                 : "an array of type " + format_type_name({element_type}),
      element_type == kChar || element_type == kUnknown ? "Cast the elements to text." : "");
}

}  // namespace

Type unify_polymorphic_arguments(Expression& call, const Signature& signature, Coercer& coercer,
                                 const TokenCursor& cursor) {
  const auto is_polymorphic = [](Type parameter) {
    return parameter == kAnyArray || parameter == kAnyElement;
  };
  if (std::ranges::none_of(signature.parameters, is_polymorphic)) return kUnknown;
  std::optional<Type> element_type;
  Type own_array_type = kUnknown;
  for (size_t index = 0; index < call.operands.size(); ++index) {
    const Expression& argument = call.operands[index];
    const Type parameter = signature.get_parameter(index);
    if (!is_polymorphic(parameter) || argument.is_flexible || argument.type.is_untyped()) continue;
    if (parameter == kAnyArray) own_array_type = argument.get_type();
    const Type next = parameter == kAnyArray ? get_element_type(argument.get_type()) : argument.get_type();
    const Type earlier = element_type.value_or(next);
    element_type = find_common_type(earlier, next);
    if (!element_type || (signature.has_trait(kIdenticalArrays) && earlier != next)) {
      cursor.throw_error(call.token_index, sqlstate::kUndefinedFunction,
                         fmt::format("this operation does not exist for elements of the types {} and {}",
                                     format_type_name({earlier}), format_type_name({next})),
                         "Cast the arguments.");
    }
  }
  if (!element_type &&
      (signature.has_trait(kAggregate) || std::ranges::count(signature.parameters, kAnyElement) == 0))
    refuse_unknown_polymorphic_type(call, cursor);
  // A CHAR beside an array of text is compared as text.
  if (element_type == kChar && is_text_type(get_element_type(own_array_type))) element_type = kText;
  const Type element = element_type.value_or(kText);
  // A vector keeps its type, which gives its first index.
  const Type array_type = get_element_type(own_array_type) == element
                              ? own_array_type
                              : require_array_type(element, call.token_index, cursor);
  for (size_t index = 0; index < call.operands.size(); ++index) {
    const Type parameter = signature.get_parameter(index);
    if (!is_polymorphic(parameter)) continue;
    coercer.convert_to(call.operands[index], {parameter == kAnyArray ? array_type : element},
                       CastContext::kImplicit);
    coercer.widen_numeric(call.operands[index]);
  }
  return array_type;
}

void refuse_unknown_polymorphic_type(const Expression& call, const TokenCursor& cursor) {
  cursor.throw_error(call.token_index, sqlstate::kDatatypeMismatch,
                     "could not determine polymorphic type because input has type unknown",
                     "Cast the argument.");
}

Type prepare_array_element(Expression& element, Coercer& coercer, const TokenCursor& cursor) {
  coercer.widen_numeric(element);
  return require_array_type(element.type.is_untyped() ? kUnknown : element.get_type(), element.range.begin,
                            cursor);
}

Type prepare_typed_value(Expression& value, Coercer& coercer) {
  coercer.refuse_untyped_parameter(value);
  coercer.suggest_type(value, {kText});
  if (is_object_name_type(value.get_type())) coercer.cast_to(value, {kText});
  coercer.restore_padding(value);
  coercer.widen_numeric(value);
  return value.type.is_untyped() ? kUnknown : value.get_type();
}

void convert_to_json_text(Expression& value, Coercer& coercer) {
  const Type type = prepare_typed_value(value, coercer);
  coercer.wrap_value(value, "quorate_json_value(", fmt::format(", {})", static_cast<uint32_t>(type)),
                     {{kText}});
}

}  // namespace quorate::sql
