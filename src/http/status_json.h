// The body of GET /status.
#pragma once

#include <string>
#include <string_view>

#include "node/status/status.h"

namespace quorate::http {

std::string format_status(const node::Status& status);

// Returns nullopt if `text` is not a complete status.
std::optional<node::Status> parse_status(std::string_view text);

}  // namespace quorate::http
