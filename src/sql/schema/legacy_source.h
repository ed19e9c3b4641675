#pragma once

#include <string>
#include <string_view>

namespace quorate::sql {

// Undoes the translation of release 279b3df, which stored definitions without their source. The result may be
// spelled differently from that source: constants stay converted, and some functions keep SQLite's names.
std::string restore_legacy_source(std::string_view stored_text);

}  // namespace quorate::sql
