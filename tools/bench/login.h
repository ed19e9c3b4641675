#pragma once

#include "tools/bench/server_connection.h"
#include "tools/bench/topology.h"

namespace quorate::bench {

// Connects to `node` and logs in, by SCRAM-SHA-256 or without a password. It uses TLS if the server offers
// it. Throws SqlError with an empty SQLSTATE. Thread-safe.
ServerConnection open_connection(const Topology& topology, const NodeConfig& node);

}  // namespace quorate::bench
