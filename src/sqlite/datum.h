#pragma once

#include <cmath>
#include <cstdint>
#include <string_view>

#include "dialect/types/value.h"

namespace quorate::sql {

enum class DatumType : uint8_t {
  kNull,
  kInteger,
  kReal,
  kText,
  kBlob,
  kIntegralReal,  // A REAL that is held, and stored in a record, as an integer.
  kOpaque,        // The state of an aggregate or a row set, which stays in one of SQLite's memory cells.
};

// One of SQLite's values. It does not own its bytes. patches/sqlite/export-bytecode.patch repeats the layout.
struct Datum {
  union {
    int64_t integer = 0;
    double real;
    const char* bytes;
  };
  uint32_t size = 0;
  DatumType type = DatumType::kNull;
  uint8_t subtype = 0;  // As for sqlite3_value_subtype.

  bool is_null() const { return type == DatumType::kNull; }
  bool is_integer() const { return type == DatumType::kInteger; }
  bool is_text() const { return type == DatumType::kText; }
  bool has_bytes() const { return type == DatumType::kText || type == DatumType::kBlob; }
  std::string_view get_bytes() const { return {bytes, size}; }
  // Requires a number.
  double get_real() const { return type == DatumType::kReal ? real : static_cast<double>(integer); }
};

inline Datum make_integer_datum(int64_t integer) {
  return {{.integer = integer}, 0, DatumType::kInteger};
}

inline Datum make_real_datum(double real) {
  return {{.real = real}, 0, DatumType::kReal};
}

inline Datum make_bytes_datum(DatumType type, const void* bytes, size_t size) {
  return {{.bytes = static_cast<const char*>(bytes)}, static_cast<uint32_t>(size), type};
}

// As SQLite binds `value`: NaN becomes NULL.
[[gnu::always_inline]] inline Datum view_value(const Value& value) {
  if (const auto* integer = std::get_if<int64_t>(&value)) return make_integer_datum(*integer);
  if (const auto* text = std::get_if<std::string>(&value))
    return make_bytes_datum(DatumType::kText, text->data(), text->size());
  if (const auto* blob = std::get_if<Blob>(&value))
    return make_bytes_datum(DatumType::kBlob, blob->bytes.data(), blob->bytes.size());
  const auto* real = std::get_if<double>(&value);
  return real == nullptr || std::isnan(*real) ? Datum() : make_real_datum(*real);
}

inline Value copy_datum(const Datum& datum) {
  if (datum.is_integer()) return datum.integer;
  if (datum.is_text()) return std::string(datum.get_bytes());
  if (datum.is_null()) return Null();
  return datum.type == DatumType::kBlob ? Value(Blob{std::string(datum.get_bytes())}) : datum.get_real();
}

}  // namespace quorate::sql
