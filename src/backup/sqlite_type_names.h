#pragma once

#include <string>
#include <string_view>

namespace quorate::backup {

// SQLite takes any words for a column's type. Returns `definition` with each type that CREATE TABLE would
// refuse replaced by the type of its affinity, or by ANY. Other definitions are returned unchanged.
std::string replace_unsupported_types(std::string_view definition);

}  // namespace quorate::backup
