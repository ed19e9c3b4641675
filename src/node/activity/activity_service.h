#pragma once

#include "node/database.h"
#include "node/rpc_endpoint.h"

namespace quorate::node {

// Asks the nodes for their sessions and the master for its locks, and answers such requests. Thread-safe.
class ActivityService final : public sql::ActivitySource {
 public:
  // What the network thread knows.
  struct NodeState {
    std::vector<NodeId> reachable_peers;
    std::vector<sql::LockActivity> locks;  // Empty unless the node is the master.
  };

  // `read_node_state` may block. It leaves out the locks unless its argument is true.
  ActivityService(const ClusterConfig& config, const NodeConfig& self, RpcEndpoint& rpc,
                  std::function<NodeState(bool)> read_node_state)
      : config_(config), self_(self), rpc_(rpc), read_node_state_(std::move(read_node_state)) {}

  // See Database::set_session_directory.
  void set_directory(SessionDirectory* directory);

  sql::ClusterActivity collect_activity() override;
  bool signal_session(NodeId node, sql::SessionSignal signal) override;

  // For RpcEndpoint. Throws DecodeError.
  std::string answer_request(NodeId peer, std::string_view request);

 private:
  // With `signal`, it has only the session that has got it.
  sql::ClusterActivity report_activity(std::optional<sql::SessionSignal> signal);
  sql::ClusterActivity call_nodes(std::span<const NodeId> nodes, std::optional<sql::SessionSignal> signal);

  const ClusterConfig& config_;
  const NodeConfig& self_;
  RpcEndpoint& rpc_;
  const std::function<NodeState(bool)> read_node_state_;

  std::mutex directory_mutex_;
  SessionDirectory* directory_ = nullptr;
};

}  // namespace quorate::node
