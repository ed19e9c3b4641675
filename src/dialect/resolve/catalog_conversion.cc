// The conversions that read the catalog: those of enums, and of regclass and the like.
#include <fmt/format.h>

#include "dialect/catalog/catalog_functions.h"
#include "dialect/catalog/enums.h"
#include "dialect/resolve/coercer.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {

bool Coercer::convert_catalog_value(Expression& expression, Type target) {
  if (is_enum_array_type(target)) {
    if (expression.is_flexible && !expression.constant) infer_parameter(expression, {target});
    if (get_element_type(expression.get_type()) == Type::kUnknown || expression.type.is_untyped())
      cast_to(expression, {Type::kTextArray});
  }
  const auto is_catalog_type = [](Type type) { return is_enum_type(type) || is_object_name_type(type); };
  if (!is_catalog_type(target) && !is_catalog_type(expression.get_type()) && !is_enum_array_type(target))
    return false;
  if (expression.is_flexible && !expression.constant) infer_parameter(expression, {target});
  const Type source = expression.get_type();
  const auto call_function = [&](std::string_view name, Type name_type, Type result) {
    wrap_value(expression, fmt::format("{}('quorate_{}', ", kCatalogCallFunction, name),
               fmt::format(", {})", get_type_oid(name_type)), {{result}});
  };
  // A parameter is bound as the client's text, whatever its type.
  const bool is_unchecked = expression.parameter_number != 0 || expression.type.is_untyped() ||
                            is_text_type(source) || (is_enum_array_type(target) && source != target);

  if (is_object_name_type(source)) {
    if (is_unchecked) call_function("name_to_oid", source, source);
    if (is_text_type(target)) call_function("oid_to_name", source, Type::kText);
    expression.type.declared = {is_text_type(target)          ? Type::kText
                                : is_object_name_type(target) ? target
                                                              : Type::kOid};
    return is_object_name_type(target);
  }
  if (is_object_name_type(target)) {
    if (is_unchecked) call_function("name_to_oid", target, target);
  } else if (!is_enum_type(target) && !is_enum_array_type(target)) {
    expression.type.declared = {Type::kText};
    return false;
  } else if (const auto* label =
                 expression.constant ? std::get_if<std::string>(&*expression.constant) : nullptr) {
    try {
      check_label(schema_, target, *label);
    } catch (const SqlException& exception) {
      cursor_.throw_error(expression.range.begin, exception.get_error());
    }
  } else if (is_unchecked && expression.constant != Value()) {
    wrap_value(expression, fmt::format("{}(", kLabelCheckFunction),
               fmt::format(", '{}')", format_enum_name(target)), {{target}});
  }
  expression.type.declared = {target};
  expression.is_flexible = false;
  if (is_object_name_type(target)) expression.constant.reset();
  return true;
}

}  // namespace quorate::sql
