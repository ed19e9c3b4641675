// A blocking client for a node's HTTP endpoints. Thread-safe: each call uses its own connection.
#pragma once

#include <chrono>
#include <optional>
#include <string>

#include "base/cluster_config.h"
#include "node/status/status.h"

namespace quorate::http {

struct Response {
  unsigned status_code = 0;
  std::string body;
};

// Sends GET `path`. Returns nullopt if no complete response arrives within `timeout`.
// A node on another machine needs its monitoring `token` for more than the anonymous status.
std::optional<Response> fetch(const Address& address, const std::string& path,
                              std::chrono::milliseconds timeout = std::chrono::seconds(1),
                              const std::string& token = {});

// Returns nullopt if the node does not answer with a valid /status within `timeout`.
std::optional<node::Status> fetch_status(const Address& address,
                                         std::chrono::milliseconds timeout = std::chrono::seconds(1),
                                         const std::string& token = {});

}  // namespace quorate::http
