#pragma once

#include <map>

#include "consensus/quorum.h"
#include "execution/scheduler/task.h"

namespace quorate::node {

// On the master: the announced tasks that each voter has last reported to be executing. Not thread-safe.
class PreparationTable {
 public:
  // Returns a report for each of `ids`. `reachable_nodes` includes this node.
  std::vector<execution::PreparationReport> record_report(NodeId peer,
                                                          const std::vector<execution::CommandId>& ids,
                                                          const consensus::Quorum& quorum,
                                                          consensus::NodePredicate reachable_nodes,
                                                          TimePoint now);
  void record_connection(NodeId peer, TimePoint now) { connection_times_[peer] = now; }
  // Returns the earliest time since which the links to a reachable quorum have been unbroken, or the epoch if
  // there is no such quorum.
  TimePoint find_quorum_connection_time(const consensus::Quorum& quorum,
                                        consensus::NodePredicate reachable_nodes) const;

 private:
  std::map<NodeId, TimePoint> connection_times_;
  std::map<std::pair<NodeId, execution::CommandId>, TimePoint> report_times_;
};

}  // namespace quorate::node
