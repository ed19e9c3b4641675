// The functions whose number and order of calls is visible. See also patches/sqlite/volatile-calls.patch.
#pragma once

#include "dialect/schema.h"

namespace quorate::sql {

enum class Volatility : uint8_t {
  kNone,
  // Each row needs exactly one call. A call for a discarded row is harmless, or leaves a gap in a sequence.
  kValue,
  kEffect,  // Each call changes the database.
};

// `name` is in lower case, and may be that of a translation.
Volatility get_function_volatility(std::string_view name);

// The highest volatility of the calls in the translated `text`, and in the views that it reads.
Volatility find_volatility(std::string_view text, Schema& schema);

// The tables and views that `text` reads, also through views.
std::vector<const Table*> list_read_tables(std::string_view text, Schema& schema);

}  // namespace quorate::sql
