#include "dialect/catalog/enums.h"

#include <fmt/format.h>

#include "base/sqlstate.h"
#include "dialect/catalog/object_names.h"
#include "dialect/functions/text.h"
#include "dialect/syntax/ascii.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {

void check_label(Schema& schema, Type type, const std::string& text) {
  if (is_enum_array_type(type)) {
    for (const Value& element : parse_array(text, Type::kText)) {
      if (element != Value()) check_label(schema, get_element_type(type), std::get<std::string>(element));
    }
    return;
  }
  const EnumType* definition = schema.find_enum(type);
  if (definition == nullptr)
    throw SqlException(sqlstate::kUndefinedObject,
                       fmt::format("there is no type with OID {}", get_type_oid(type)));
  if (definition->positions.contains(text)) return;
  throw SqlException(
      sqlstate::kInvalidTextRepresentation,
      fmt::format("invalid input value for enum {}: {}", definition->name, quote_for_message(text)));
}

std::string format_written_type(Schema& schema, const DeclaredType& type) {
  if (type.type == Type::kUnknown) return "";
  if (type.type == Type::kChar && type.length < 0) return "bpchar";
  if (is_enum_array_type(type.type)) return format_written_type(schema, {get_element_type(type.type)}) + "[]";
  if (!is_enum_type(type.type)) return format_type_name(type);
  const QualifiedName name = split_stored_name(schema, schema.find_enum(type.type)->name);
  // A built-in type would hide the unqualified name.
  return name.format_text(/*qualifies_public=*/parse_written_type(name.name).type != Type::kUnknown);
}

float get_sort_order(const CatalogEntry& label) {
  float order = 0;
  return parse_number(label.get_property(property::kSortOrder), order) ? order
                                                                       : static_cast<float>(label.number);
}

}  // namespace quorate::sql
