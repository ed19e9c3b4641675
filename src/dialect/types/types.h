// Type names, and the conversion of values to each type's canonical stored form:
//
//   integers, BOOLEAN        int64_t; a boolean is 0 or 1
//   floats                   double; that of a REAL equals a float. For NaN, see non_finite.h
//   NUMERIC                  int64_t if integral, else the double nearest to a decimal of up to 15 digits
//   NUMERIC with is_exact    "1.50": all digits, without an exponent
//   TEXT, VARCHAR, JSON      valid UTF-8 without NUL, unchanged
//   CHAR                     likewise; it is padded only in a result
//   JSONB                    any JSON text: see jsonb.h
//   BYTEA                    Blob
//   DATE                     "2026-04-15"
//   TIME                     "09:30:00.25": no trailing zeros; at most "24:00:00"
//   TIMESTAMP, TIMESTAMPTZ   "2026-04-15 23:30:00.25": no trailing zeros or offset; TIMESTAMPTZ is in UTC
//   UUID                     lower-case text with hyphens
//   INET, CIDR               PostgreSQL's output, such as "10.0.0.1" and "10.0.0.0/8"
//   arrays                   a JSON array of the elements' stored forms; a BYTEA element is "\x00ff", and a
//                            NUMERIC element keeps its scale
//
// SQLite's comparison of two stored forms of one type agrees with PostgreSQL's, except for JSONB.
#pragma once

#include <span>
#include <string>
#include <string_view>

#include "base/error.h"
#include "dialect/types/value.h"

namespace quorate::sql {

// A type with its modifiers. Those of an array apply to its elements.
struct DeclaredType {
  Type type = Type::kUnknown;
  int32_t length = -1;  // n of VARCHAR(n), p of NUMERIC(p, s), or -1.
  int32_t scale = -1;   // s of NUMERIC(p, s), p of TIMESTAMP(p), or -1.

  // A kInt8 that is SQLite's INTEGER: see TypeNames::kSqlite. It holds 64 bits, but functions and operators
  // take it for PostgreSQL's integer: its sum is a bigint, and not a numeric.
  bool resolves_as_int4 = false;

  // A NUMERIC column that holds the exact form. The schema declares it as NUMERIC TEXT.
  bool is_exact = false;

  // Whether both types have the same values.
  bool operator==(const DeclaredType& other) const {
    return type == other.type && length == other.length && scale == other.scale;
  }
};

inline constexpr DeclaredType kIntegerType{.type = Type::kInt8, .resolves_as_int4 = true};

// How the schema declares floating-point columns. They have no affinity, so SQLite changes no value.
inline constexpr std::string_view kStoredFloatType = "quorate_float blob";
inline constexpr std::string_view kStoredFloat4Type = "quorate_float4 blob";
inline constexpr std::string_view kStoredSingleCharType = "quorate_char text";
inline constexpr std::string_view kStoredIntervalType = "quorate_duration text";

// What the type names and integer literals of a statement mean.
enum class TypeNames : uint8_t {
  kPostgres,
  // INTEGER and integer literals are kIntegerType, REAL is a double, and any other name has the type of its
  // SQLite affinity. It applies to sqlite_schema, to imported definitions, and to the procedures that
  // releases up to e1da65a stored.
  kSqlite,
};

struct TypeProperties {
  Type type;
  Type array_type;
  int16_t size;
  std::string_view name;
  std::string_view internal_name;  // pg_type.typname
};

// One entry for each type that is not an array.
std::span<const TypeProperties> get_type_properties();

// Parses a name in sqlite_schema, such as "VARCHAR(80)". An unknown name gets the type of its SQLite
// affinity, or kUnknown, which accepts any value.
DeclaredType parse_declared_type(std::string_view name);
// Parses a name in a client's statement. Returns kUnknown if it is unknown. TypeNames::kSqlite differs from
// parse_declared_type for TIME, which the schema stores as TIME TEXT: a column that is stored as TIME was
// created by an early release, and holds any value.
DeclaredType parse_written_type(std::string_view name, TypeNames type_names = TypeNames::kPostgres);
// Returns 0A000 if PostgreSQL has the type `name`, which parse_written_type does not know, and else 42704.
Error make_unknown_type_error(std::string_view name);

// PostgreSQL's name for the type, such as "character varying(80)".
std::string format_type_name(const DeclaredType& type);

// Maps an OID from a client to a Type. Other character types become kText, and 0 and 705 kUnknown.
// Throws SqlException for an unsupported OID.
Type get_type_from_oid(uint32_t oid);

// The OID and size (-1 if variable) for RowDescription and ParameterDescription. kUnknown is text.
uint32_t get_type_oid(Type type);
int16_t get_type_size(Type type);

inline bool is_vector_type(Type type) {
  return type == Type::kInt2Vector || type == Type::kOidVector;
}

inline bool is_object_name_type(Type type) {
  using enum Type;
  return type == kRegClass || type == kRegType || type == kRegProc || type == kRegProcedure ||
         type == kRegNamespace || type == kRegRole;
}

// Enums are the only types that users create. See catalog/enums.h. The OID of an enum's array type is the
// enum's plus kEnumArrayOffset, which exceeds the OID of every object.
inline constexpr uint32_t kEnumArrayOffset = 1 << 30;
inline bool is_enum_type(Type type) {
  return static_cast<uint32_t>(type) >= 16384 && static_cast<uint32_t>(type) < kEnumArrayOffset;
}
inline bool is_enum_array_type(Type type) {
  return is_enum_type(Type{static_cast<uint32_t>(type) - kEnumArrayOffset});
}
// The name of an enum, or of its array type, in sqlite_schema, and that of its collation.
std::string format_enum_name(Type type);

// Each returns kUnknown if there is no such type.
Type get_element_type(Type array_type);
Type get_array_type(Type element_type);

// Converts `value` in place to the stored form of `type`. Idempotent; text is parsed as PostgreSQL's
// input syntax. NULL and kUnknown leave it unchanged. Throws SqlException if the value does not fit.
void convert_value(Value& value, const DeclaredType& type);
inline void convert_value(Value& value, Type type) {
  convert_value(value, DeclaredType{type});
}

// Like convert_value, for a value from a client. Not idempotent: a TIMESTAMPTZ without an offset is in the
// session's time zone.
void convert_input_value(Value& value, const DeclaredType& type);

// Prepares a value from SQLite for a StatementResult: a NUMERIC becomes text with the scale of `type`, a CHAR
// is padded, and a JSONB is normalized. Throws SqlException for text that is not UTF-8.
void convert_result_value(Value& value, const DeclaredType& type);

// Whether a non-NULL value of `type` may have the storage class of Value's alternative `value_index`.
bool is_storage_class_allowed(Type type, size_t value_index);

// The stored form of a TIMESTAMP or TIMESTAMPTZ.
std::string format_timestamp(int64_t unix_time_us);

// Throws SqlException (22021) unless `text` is UTF-8 without NUL.
void check_utf8(std::string_view text);

}  // namespace quorate::sql
