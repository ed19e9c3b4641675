// PostgreSQL's text and binary formats. All functions throw SqlException for a value that does not fit.
#pragma once

#include <string>
#include <string_view>

#include "dialect/types/time_zone.h"
#include "dialect/types/value.h"

namespace quorate::sql {

// Returns the stored form (see types.h). kUnknown is read as text. convert_value reads the text format.
Value decode_binary_value(std::string_view bytes, Type type);
// Likewise, but a NUMERIC stays text with its trailing zeros, because it may be written to a text column,
// and a TIMESTAMPTZ has an offset, so that convert_input_value does not take it for a local time.
Value decode_binary_parameter(std::string_view bytes, Type type);

// Each appends a non-NULL value, without a length prefix. kUnknown is written as text, and TIMESTAMPTZ
// as the local time of `zone`.
void append_text_value(std::string& output, const Value& value, Type type, TimeZone zone = {});
void append_binary_value(std::string& output, const Value& value, Type type);

}  // namespace quorate::sql
