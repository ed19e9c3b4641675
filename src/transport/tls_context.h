#pragma once

#include <boost/asio/ssl/context.hpp>

#include "base/cluster_config.h"

namespace quorate::transport {

// Returns a context for both roles that allows only TLS 1.3 with ECDHE and a pre-shared key, which is
// derived from the cluster's name and secret. A server also admits a client that has the accepted secret, or
// the backup key of either. A client must also set verify_peer.
boost::asio::ssl::context make_tls_context(const ClusterConfig& cluster);

// Whether the client of the accepted connection `tls` has proved a secret, and not only a backup key.
// Requires a completed handshake.
bool has_proved_secret(const SSL& tls);

}  // namespace quorate::transport
