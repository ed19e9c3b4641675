#pragma once

#include <cstdint>
#include <string>
#include <variant>

#include "base/codec.h"

namespace quorate::sql {

// Each enumerator is PostgreSQL's type OID.
enum class Type : uint32_t {
  kUnknown = 0,
  kBoolean = 16,
  kBytea = 17,
  kSingleChar = 18,  // "char": one byte, stored as text.
  kName = 19,        // Of the catalog's columns only.
  kInt8 = 20,
  kInt2 = 21,
  kInt4 = 23,
  kText = 25,
  kOid = 26,
  kJson = 114,
  kCidr = 650,
  kFloat4 = 700,
  kFloat8 = 701,
  kInet = 869,
  kChar = 1042,
  kVarchar = 1043,
  kDate = 1082,
  kTime = 1083,
  kTimestamp = 1114,
  kTimestampTz = 1184,
  kInterval = 1186,
  kNumeric = 1700,
  kRecord = 2249,  // Of ROW(...) and of a table's name as a value. No column has it.
  kUuid = 2950,
  kJsonb = 3802,
  // OIDs that are written and shown as the names of their objects. No column has these types.
  kRegProc = 24,
  kRegProcedure = 2202,
  kRegClass = 2205,
  kRegType = 2206,
  kRegNamespace = 4089,
  kRegRole = 4096,
  // One-dimensional arrays whose first index is 1.
  kJsonArray = 199,
  kCidrArray = 651,
  kBooleanArray = 1000,
  kByteaArray = 1001,
  kSingleCharArray = 1002,
  kNameArray = 1003,
  kInt2Array = 1005,
  kInt4Array = 1007,
  kTextArray = 1009,
  kVarcharArray = 1015,
  kInt8Array = 1016,
  kFloat4Array = 1021,
  kFloat8Array = 1022,
  kOidArray = 1028,
  kInetArray = 1041,
  kTimestampArray = 1115,
  kDateArray = 1182,
  kTimeArray = 1183,
  kTimestampTzArray = 1185,
  kNumericArray = 1231,
  kIntervalArray = 1187,
  kRecordArray = 2287,
  kUuidArray = 2951,
  kJsonbArray = 3807,

  // The catalog's arrays, whose first index is 0 and whose text is "1 2".
  kInt2Vector = 22,
  kOidVector = 30,
};

using Null = std::monostate;

struct Blob {
  std::string bytes;

  bool operator==(const Blob&) const = default;
};

// One of SQLite's five storage classes. Each Type has one canonical stored form among them.
using Value = std::variant<Null, int64_t, double, std::string, Blob>;

struct Column {
  std::string name;
  Type type = Type::kUnknown;
  // PostgreSQL's, for RowDescription. Digests and recorded results lack it.
  Unencoded<int32_t> type_modifier{-1};

  bool operator==(const Column& other) const { return name == other.name && type == other.type; }
};

}  // namespace quorate::sql
