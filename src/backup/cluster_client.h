#pragma once

#include <boost/asio/local/datagram_protocol.hpp>
#include <set>
#include <thread>

#include "node/snapshot/snapshot_client.h"

namespace quorate::backup {

// A node that has answered.
struct Source {
  std::string name;
  node::snapshot_protocol::SourceState state;
  Duration round_trip{};
};

// Links to the peer addresses of a cluster's nodes, authenticated and encrypted with its secret. Thread-safe.
class ClusterClient {
 public:
  explicit ClusterClient(const ClusterConfig& config);
  ~ClusterClient();

  // Returns the nodes that answer within a few seconds, best source first: those that are current, among them
  // followers before the master, then the nearest. Waits longer for the first node, and for
  // `expected_names`. Throws TransferError if none answers.
  std::vector<Source> find_sources(const std::set<std::string>& expected_names = {});

  node::SnapshotClient make_snapshot_client(const std::string& node_name,
                                            node::SnapshotClient::Options options = {}) {
    return {rpc_, make_node_id(node_name), std::move(options)};
  }

 private:
  std::optional<Source> describe_node(const std::string& name);
  std::vector<Source> describe_nodes();

  const std::vector<NodeConfig> nodes_;
  boost::asio::io_context network_{1};
  boost::asio::local::datagram_protocol::socket name_reservation_{network_};
  transport::Transport transport_;
  node::RpcEndpoint rpc_;
  std::jthread thread_;
};

// Returns the source named `node_name`, or the first if that is empty. Throws TransferError.
const Source& choose_source(const std::vector<Source>& sources, const std::string& node_name);

}  // namespace quorate::backup
