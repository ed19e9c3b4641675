#pragma once

#include "http/server.h"
#include "node/node.h"

namespace quorate::cli {

// Returns the sources of a node's HTTP endpoints. `node` must outlive them.
http::Endpoints make_node_endpoints(const ClusterConfig& config, const node::Node& node,
                                    const std::filesystem::path& data_directory);

// Sets the gauge of the expiry time of the certificate for clients, if there is one.
void publish_certificate_expiry(const ClusterConfig& config);

}  // namespace quorate::cli
