// The SQL connection with which a subcommand logs in to a node as `admin`.
#pragma once

#include <libpq-fe.h>

#include <memory>

#include "base/cluster_config.h"
#include "base/error.h"

namespace quorate::cli {

using AdminConnection = std::unique_ptr<PGconn, decltype(&PQfinish)>;

// Over TLS it authenticates the node, without the files in ~/.postgresql. Throws SqlException: 28000 if
// either side fails to authenticate the other, and 57P03 otherwise.
AdminConnection open_admin_connection(const ClusterConfig& config, const NodeConfig& node,
                                      Duration statement_timeout);

// Throws SqlException with libpq's last message about `connection`.
[[noreturn]] void throw_connection_error(const char* sqlstate, const PGconn* connection);

}  // namespace quorate::cli
