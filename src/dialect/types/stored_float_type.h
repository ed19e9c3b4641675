#pragma once

namespace quorate::sql {

// How the schema declares a floating-point column. It has no affinity, because REAL affinity stores -0 as 0.
inline constexpr const char* kStoredFloatType = "quorate_float BLOB";

}  // namespace quorate::sql
