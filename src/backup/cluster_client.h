#pragma once

#include <boost/asio/local/datagram_protocol.hpp>
#include <set>

#include "node/rpc_host.h"

namespace quorate::backup {

// A node that has answered.
struct Source {
  std::string name;
  node::snapshot_protocol::SourceState state;
  Duration round_trip{};
};

// Links to the peer addresses of a cluster's nodes, authenticated and encrypted with its secret or its backup
// key. Thread-safe.
class ClusterClient {
 public:
  explicit ClusterClient(const ClusterConfig& config);

  // Returns the nodes that answer within a few seconds, best source first: those that are current, among them
  // followers before the master, then the nearest. Waits longer for the first node, and for
  // `expected_names`. Throws TransferError if none answers.
  std::vector<Source> find_sources(const std::set<std::string>& expected_names = {});

  // Returns a commit index that covers every write acknowledged before the call, as a linearizable read
  // does. Returns nullopt if none of `sources` gets one from a master with a quorum within `timeout`.
  std::optional<Index> find_read_index(const std::vector<Source>& sources, Duration timeout);
  // The same with a timeout that outlasts an election. Throws TransferError.
  Index get_read_index(const std::vector<Source>& sources);

  // Waits a few seconds for the link, and returns nullopt if the node does not answer.
  std::optional<Source> describe_node(const std::string& name);
  // See RpcHost.
  bool is_connected(const std::string& name) { return host_.is_connected(get_node_id(name)); }
  // Sends `request` once. Returns nullopt if the node refuses it or does not answer within 10 s.
  template <typename Body>
  std::optional<typename Body::Reply> try_call(const std::string& name, const Body& request) {
    return host_.try_call(get_node_id(name), request, std::chrono::seconds(10));
  }

  node::SnapshotClient make_snapshot_client(const std::string& node_name,
                                            node::SnapshotClient::Options options = {}) {
    return host_.make_snapshot_client(get_node_id(node_name), std::move(options));
  }

 private:
  // Throws ConfigError if the cluster file lacks `name`.
  NodeId get_node_id(const std::string& name) const { return make_node_id(config_.get_node(name)); }
  std::vector<Source> describe_nodes();

  const ClusterConfig config_;
  boost::asio::io_context reservation_context_;
  boost::asio::local::datagram_protocol::socket name_reservation_{reservation_context_};
  node::RpcHost host_;
};

// Returns the source named `node_name`, or the first if that is empty. Throws TransferError.
const Source& choose_source(const std::vector<Source>& sources, const std::string& node_name);

}  // namespace quorate::backup
