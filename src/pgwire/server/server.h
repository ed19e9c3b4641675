// The PostgreSQL front end of a node.
#pragma once

#include <memory>

#include "base/cluster_config.h"
#include "node/database.h"

namespace quorate::pgwire {

// Throws ConfigError if Server would refuse the certificate, its key, or their absence on node.sql_address.
void check_tls_settings(const ClusterConfig& cluster, const NodeConfig& node);

// Accepts clients on its own threads. `database` must outlive it. Callbacks that `database` makes after
// the destructor has run are ignored.
class Server {
 public:
  // Listens on node.sql_address. Throws ConfigError if the TLS settings or the address are unusable.
  Server(const ClusterConfig& cluster, const NodeConfig& node, node::Database& database);
  ~Server();

  // The listening port, which the kernel chooses if node.sql_address has port 0.
  uint16_t get_port() const;

  // Stops accepting clients and commands. Each client gets the replies to its submitted commands, then
  // 57P01. Thread-safe, and does not block.
  void stop();

  // Blocks until every client has been disconnected after stop, or for `timeout`. After a quarter it cancels
  // the unfinished commands, so that each gets a reply.
  void wait_until_drained(Duration timeout);

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace quorate::pgwire
