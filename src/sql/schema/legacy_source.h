#pragma once

#include <string>
#include <string_view>

namespace quorate::sql {

// Undoes the translation of release 279b3df, which stored definitions without their source. The result may be
// spelled differently from that source: constants stay converted, and some functions keep SQLite's names.
// `restores_scales` adds the digits that such a NUMERIC constant has lost, at the cost of another spelling.
std::string restore_legacy_source(std::string_view stored_text, bool restores_scales = true);

// Returns `stored_text` with the lower and upper of that release, which mapped only ASCII letters.
std::string keep_ascii_case_mapping(std::string_view stored_text);

}  // namespace quorate::sql
