// What the catalog says about types.
#pragma once

#include "dialect/catalog/system_tables.h"

namespace quorate::sql {

inline constexpr int64_t kDefaultCollationOid = 100;
inline constexpr int64_t kCCollationOid = 950;

// PostgreSQL's atttypmod, and its inverse.
int32_t encode_type_modifier(const DeclaredType& type);
DeclaredType decode_type_modifier(Type type, int64_t modifier);

// As pg_type.typname, such as _int4.
std::string get_internal_type_name(const Catalog& catalog, Type type);
// As format_type. Returns "???" for an unknown OID.
std::string format_catalog_type(const CatalogContext& context, const DeclaredType& type);

// pg_type names these four for each type. Drivers such as Postgrex and ADBC choose a codec by those names.
enum class TypeFunction : uint8_t { kInput, kOutput, kReceive, kSend };

// All arrays share their functions, and so do all enums. The OIDs are not PostgreSQL's.
int64_t get_type_function_oid(Type type, TypeFunction function);
// Each entry has only an OID and a name.
const std::vector<CatalogEntry>& get_type_functions();

// The OID of a type's default operator class. It is not PostgreSQL's.
int64_t get_operator_class_oid(Type type);
// The OID of text_pattern_ops and the like, or else that of the default class of `type`.
int64_t get_operator_class_oid(Type type, std::string_view name);
inline constexpr std::array<std::pair<std::string_view, Type>, 3> kPatternOperatorClasses = {
    {{"text_pattern_ops", Type::kText},
     {"varchar_pattern_ops", Type::kText},
     {"bpchar_pattern_ops", Type::kChar}}};

int64_t get_collation_oid(const CatalogColumn& column);

}  // namespace quorate::sql
