#pragma once

#include <thread>

#include "node/snapshot/snapshot_client.h"

namespace quorate::node {

// Peer links and their thread, for a process that takes no part in consensus. Thread-safe.
class RpcHost {
 public:
  // Connects to the nodes of `config` as `self`. `handler` runs on the network thread.
  RpcHost(const ClusterConfig& config, const NodeConfig& self, RpcEndpoint::Handler handler);
  ~RpcHost() { network_.stop(); }

  SnapshotClient make_snapshot_client(NodeId peer, SnapshotClient::Options options = {}) {
    return {rpc_, peer, std::move(options)};
  }

  // Whether the link to `peer` is up, which shows that its process has run since this object's construction.
  bool is_connected(NodeId peer);

  // Sends a request that needs no session. Without a reply, abandons all calls to that node.
  template <typename Body>
  std::optional<typename Body::Reply> try_call(NodeId peer, const Body& body, Duration timeout) {
    try {
      return make_snapshot_client(peer, {.reply_timeout = timeout}).call_source(body);
    } catch (const TransferError&) {
      rpc_.abandon_calls(peer);
      return std::nullopt;
    }
  }

 private:
  boost::asio::io_context network_{1};
  transport::Transport transport_;
  RpcEndpoint rpc_;
  std::jthread thread_;
};

}  // namespace quorate::node
