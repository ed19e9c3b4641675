// Serves the status page, /cluster, /status, /health and /metrics.
#pragma once

#include <functional>
#include <memory>

#include "base/cluster_config.h"
#include "http/access_policy.h"
#include "node/status/status.h"

namespace quorate::http {

struct Endpoints {
  std::function<node::Status()> get_status;
  std::function<std::string()> serialize_metrics;
  // Returns the JSON of /cluster. It may block: it has its own thread, and its result serves many requests.
  std::function<std::string()> describe_cluster;
};

class Server {
 public:
  // Listens on the node's http_address, or throws std::runtime_error. Requests are served on one
  // thread that runs until the destructor.
  Server(const NodeConfig& config, AccessPolicy policy, Endpoints endpoints);
  ~Server();

  uint16_t get_port() const;

 private:
  class Listener;
  std::unique_ptr<Listener> listener_;
};

}  // namespace quorate::http
