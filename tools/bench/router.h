#pragma once

#include <memory>
#include <vector>

#include "tools/bench/load_state.h"
#include "tools/bench/node_client.h"

namespace quorate::bench {

// One generator thread's view of all nodes: it picks the node for each request, and disconnects from nodes
// that have stopped answering writes. Not thread-safe.
class Router {
 public:
  static constexpr Micros kMaintenanceInterval = 10 * kMillisecond;
  static constexpr size_t kBarrierConnectionCount = 48;

  Router(LoadState& state, const std::string& site, size_t threads_per_site, NodeClient::Handler& handler);
  ~Router();

  // Queues `request` at the nearest usable node, preferably not request.node_index, and returns that node's
  // index. Equal values of `affinity` pick the same node. A duplicate goes to any other node, however far.
  // Returns Request::kNoNode if no node is usable.
  uint16_t route_request(Request request, uint64_t affinity);
  void send_queued_requests();
  // Handles replies, waiting up to `timeout` for the first.
  void poll_replies(Micros timeout);
  void maintain_connections(Micros now);  // Call it every kMaintenanceInterval.
  void close_all_connections();

  void record_progress(uint16_t node_index);  // The node acknowledged a write, or reported that it is busy.
  void record_refusal(uint16_t node_index) { nodes_[node_index].has_refused = true; }
  void record_commit_index(uint16_t node_index, uint64_t commit_index);
  uint64_t get_commit_index(uint16_t node_index) const { return nodes_[node_index].commit_index; }
  // The round trip that a real client would pay to reach the node, and this one does not.
  Micros get_added_latency(uint16_t node_index) const { return nodes_[node_index].added_latency; }
  const std::string& get_node_name(uint16_t node_index) const { return nodes_[node_index].name; }
  // Describes a node with missing connections, or is empty.
  std::string describe_missing_connections() const;

 private:
  struct Node {
    std::string name;
    std::unique_ptr<NodeClient> client;
    Micros added_latency = 0;
    uint64_t commit_index = 0;  // The highest that it has reported.
    Micros silent_time = 0;
    bool has_refused = false;  // Since its last progress.
  };

  uint16_t select_node(const std::vector<uint16_t>& candidates, const Request& request,
                       uint64_t affinity) const;

  LoadState& state_;
  int epoll_descriptor_;
  Micros next_scan_time_ = 0;  // For silent connections.
  std::vector<Node> nodes_;
  std::vector<uint16_t> all_node_indexes_;
  std::vector<std::vector<uint16_t>> node_indexes_by_distance_;  // The thread's own site first.
};

}  // namespace quorate::bench
