#include "node/write/preparation_reports.h"

#include <algorithm>
#include <set>

namespace quorate::node {

using execution::Readiness;

void PreparationReports::record_connection(NodeId peer) {
  reports_.erase(peer);
  ++connection_count_;
}

execution::PreparationStatus PreparationReports::make_status(NodeId master, Term term,
                                                             const consensus::Membership& membership,
                                                             consensus::NodePredicate reachable_nodes) const {
  const consensus::Quorum quorum({membership});
  const auto compute_readiness = [&](const std::set<NodeId>& prepared_peers) {
    const auto is_prepared = [&](NodeId node) { return node == master || prepared_peers.contains(node); };
    if (!quorum.is_reached(is_prepared)) return Readiness::kNoQuorum;
    const bool is_complete = std::ranges::all_of(membership.members, [&](const consensus::Member& member) {
      return is_prepared(member.id) || !reachable_nodes(member.id);
    });
    return is_complete ? Readiness::kAllReachableNodes : Readiness::kQuorum;
  };

  std::map<Index, std::set<NodeId>> prepared_peers;
  for (const auto& [peer, report] : reports_) {
    if (report.term != term || !reachable_nodes(peer)) continue;
    for (const Index index : report.announcement_indexes) prepared_peers[index].insert(peer);
  }
  execution::PreparationStatus status{.has_followers = membership.members.size() > 1,
                                      .unreported_readiness = compute_readiness({}),
                                      .connection_count = connection_count_};
  for (const auto& [index, peers] : prepared_peers)
    status.readiness_by_announcement[index] = compute_readiness(peers);
  return status;
}

}  // namespace quorate::node
