#pragma once

#include <string_view>

namespace quorate::http {

// The status page, with its style sheet and scripts inline. CMake assembles it from page/.
extern const std::string_view kStatusPage;

}  // namespace quorate::http
