#pragma once

// A record's stored form is that of an array with the name, the type's OID and the value of each field.
#include <span>
#include <string>
#include <vector>

#include "dialect/types/time_zone.h"
#include "dialect/types/value.h"

namespace quorate::sql {

// Above these bits of its OID, a field has the LocaleCode of its collation.
inline constexpr int kFieldLocaleShift = 32;

struct RecordField {
  std::string name;
  Type type = Type::kUnknown;
  Value value;  // A NUMERIC has its exact form.
};

// An enum's `label` as a record stores it: behind its `position`, so that the texts sort in the enum's order.
std::string format_ordered_label(int64_t position, std::string_view label);

// Throws SqlException unless `text` is a record's stored form.
std::vector<RecordField> parse_record(std::string_view text);

// PostgreSQL's output, such as (1,"a b").
std::string format_record_text(std::string_view stored_text, TimeZone zone);

}  // namespace quorate::sql
