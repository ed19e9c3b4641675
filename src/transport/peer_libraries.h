// The connected nodes whose libraries differ from those of this process. Thread-safe.
#pragma once

#include <string>

namespace quorate::transport {

// `differences` is from describe_differences. Pass an empty string once the peer has disconnected.
void set_library_differences(const std::string& peer_name, std::string differences);

// Names one such node and its differences. Empty if there is none.
std::string describe_peer_with_other_libraries();

}  // namespace quorate::transport
