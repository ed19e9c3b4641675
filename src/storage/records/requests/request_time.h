#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace quorate::storage {

// If `key` is that of a request ID in the form of a version 7 UUID, returns its milliseconds since the epoch.
std::optional<int64_t> parse_request_time_ms(std::string_view key);

}  // namespace quorate::storage
