#pragma once

#include <string>
#include <string_view>

namespace quorate::sql {

// Undoes the translation of release 279b3df, which stored definitions without their source. The result may be
// spelled differently from that source: constants stay converted, and some functions keep SQLite's names.
// `restores_scales` adds the digits that such a NUMERIC constant has lost, at the cost of another spelling.
// It also undoes the integer and floating-point arithmetic of 2843095.
std::string restore_legacy_source(std::string_view stored_text, bool restores_scales = true);

// Returns `stored_text` of release 2843095 with the casts of integer columns to float8 that `new_text`, its
// new translation, has. That release compared such a column without one. Other differences are ignored.
std::string copy_float_casts(std::string_view stored_text, std::string_view new_text);

// Returns `stored_text` with the lower and upper of that release, which mapped only ASCII letters.
std::string keep_ascii_case_mapping(std::string_view stored_text);

}  // namespace quorate::sql
