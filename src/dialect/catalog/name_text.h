#pragma once

#include <string>
#include <string_view>

namespace quorate::sql {

// In a text that names an object, such as 'audit.user-groups', a part without quotes may have any character
// but a dot and white space. Returns the text as SQL, with such parts quoted and in lower case.
std::string quote_name_parts(std::string_view text);

}  // namespace quorate::sql
