#include "dialect/catalog/type_catalog.h"

#include "dialect/functions/locale_collations.h"
#include "dialect/types/conversion.h"

namespace quorate::sql {
namespace {

constexpr int32_t kHeaderBytes = 4;  // VARHDRSZ.
// Both ranges lie below kFirstUserOid.
constexpr int64_t kTypeFunctionBase = 5000;
constexpr int64_t kOperatorClassBase = 10000;
constexpr int64_t kLocaleCollationBase = int64_t{1} << 29;

// By TypeFunction.
constexpr auto kTypeFunctionSuffixes = std::to_array<std::string_view>({"in", "out", "recv", "send"});

Type get_scalar_type(Type type) {
  const Type element = get_element_type(type);
  return element != Type::kUnknown ? element : type;
}

}  // namespace

int32_t encode_type_modifier(const DeclaredType& type) {
  switch (get_scalar_type(type.type)) {
    case Type::kVarchar:
    case Type::kChar:
      return type.length < 0 || type.length > INT32_MAX - kHeaderBytes ? -1 : type.length + kHeaderBytes;
    case Type::kNumeric:
      return type.length < 0 || type.scale < 0 ? -1 : (type.length << 16 | type.scale) + kHeaderBytes;
    case Type::kTime:
    case Type::kTimestamp:
    case Type::kTimestampTz:
      return std::max(type.scale, -1);
    default:
      return -1;
  }
}

DeclaredType decode_type_modifier(Type type, int64_t modifier) {
  const Type scalar = get_scalar_type(type);
  const auto value = static_cast<int32_t>(modifier - kHeaderBytes);
  if (modifier < 0) return {type};
  if (scalar == Type::kNumeric) return {type, value >> 16, value & 0xffff};
  if (scalar == Type::kVarchar || scalar == Type::kChar) return {type, value};
  return {type, -1, static_cast<int32_t>(modifier)};
}

std::string get_internal_type_name(const Catalog& catalog, Type type) {
  if (const CatalogEnum* user_type = catalog.find_enum(get_type_oid(type))) return user_type->name.name;
  const auto types = get_type_properties();
  const auto found = std::ranges::find(types, type, &TypeProperties::type);
  if (found != types.end()) return std::string(found->internal_name);
  const Type element = get_element_type(type);
  return element == Type::kUnknown ? "text" : "_" + get_internal_type_name(catalog, element);
}

std::string format_catalog_type(const CatalogContext& context, const DeclaredType& type) {
  const int64_t oid = static_cast<uint32_t>(type.type);
  if (oid == 0) return "-";
  if (const CatalogDomain* domain = context.catalog.find_domain(oid))
    return domain->name.format_text(context.qualifies_public());
  if (const CatalogEnum* user_type = context.catalog.find_enum(oid))
    return user_type->name.format_text(context.qualifies_public());
  const Type element = get_element_type(type.type);
  if (element != Type::kUnknown && get_array_type(element) == type.type)
    return format_catalog_type(context, {element, type.length, type.scale}) + "[]";
  const auto types = get_type_properties();
  return std::ranges::count(types, type.type, &TypeProperties::type) != 0 ? format_type_name(type) : "???";
}

int64_t get_type_function_oid(Type type, TypeFunction function) {
  const auto types = get_type_properties();
  const int64_t index = is_enum_type(type)
                            ? std::ssize(types) + 1
                            : std::ranges::find(types, type, &TypeProperties::type) - types.begin();
  return kTypeFunctionBase + index * std::ssize(kTypeFunctionSuffixes) + static_cast<int64_t>(function);
}

const std::vector<CatalogEntry>& get_type_functions() {
  static const std::vector<CatalogEntry> kFunctions = [] {
    std::vector<std::string_view> names;
    std::ranges::transform(get_type_properties(), std::back_inserter(names), &TypeProperties::internal_name);
    names.insert(names.end(), {"array", "enum"});
    std::vector<CatalogEntry> functions;
    for (const std::string_view name : names) {
      const bool has_underscore = Token{.text = name}.is_any(
          {"array", "cidr", "date", "enum", "inet", "interval", "json", "jsonb", "jsonpath", "numeric",
           "record", "time", "timestamp", "timestamptz", "uuid"});
      for (const std::string_view suffix : kTypeFunctionSuffixes)
        functions.push_back({.oid = kTypeFunctionBase + std::ssize(functions),
                             .name = std::string(name).append(has_underscore ? "_" : "").append(suffix)});
    }
    return functions;
  }();
  return kFunctions;
}

int64_t get_operator_class_oid(Type type) {
  return kOperatorClassBase +
         (is_enum_type(type) ? 0 : get_type_oid(type == Type::kVarchar ? Type::kText : type));
}

int64_t get_operator_class_oid(Type type, std::string_view name) {
  for (int64_t oid = kOperatorClassBase + 1; const auto& pattern_class : kPatternOperatorClasses) {
    if (pattern_class.first == name) return oid;
    ++oid;
  }
  return get_operator_class_oid(type);
}

int64_t get_collation_oid(const CatalogColumn& column) {
  const Type type = get_scalar_type(column.type.type);
  if (!column.sqlite_collation.empty())
    return kLocaleCollationBase - (column.sqlite_collation == "nocase" ? 1 : 2);
  if (column.collation == TextCollation::kImplicitC) return kCCollationOid;
  if (const LocaleCode code = get_locale_code(column.collation)) return kLocaleCollationBase + code;
  return is_text_type(type) || type == Type::kUnknown ? kDefaultCollationOid : 0;
}

}  // namespace quorate::sql
