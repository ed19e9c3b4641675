#pragma once

#include <string>
#include <vector>

#include "base/cluster_config.h"
#include "node/status/status.h"

namespace quorate::http {

// Decides who may read the topology and the metrics. Immutable.
class AccessPolicy {
 public:
  explicit AccessPolicy(const ClusterConfig& config);

  // `authorization` is the value of the request's Authorization header. The token is either its bearer
  // token, as Prometheus sends it, or the password of basic authentication, as a browser does.
  bool is_authorized(bool is_local_client, std::string_view authorization) const;

 private:
  bool allows_anonymous_clients_;
  std::vector<std::string> tokens_;
};

// Returns the part of `status` that a load balancer needs. It names no other node than the master.
node::Status make_anonymous_status(const node::Status& status);

}  // namespace quorate::http
