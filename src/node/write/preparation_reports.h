#pragma once

#include <map>

#include "consensus/quorum.h"
#include "execution/scheduler/preparation_status.h"

namespace quorate::node {

// On the master: the announcements that each peer has last reported as executed. Not thread-safe.
class PreparationReports {
 public:
  void record_report(NodeId peer, Term term, std::vector<Index> announcement_indexes) {
    reports_[peer] = {term, std::move(announcement_indexes)};
  }
  // The peer may have restarted, so its last report no longer counts.
  void record_connection(NodeId peer);

  // `reachable_nodes` includes `master`.
  execution::PreparationStatus make_status(NodeId master, Term term, const consensus::Membership& membership,
                                           consensus::NodePredicate reachable_nodes) const;

 private:
  struct Report {
    Term term;
    std::vector<Index> announcement_indexes;
  };

  std::map<NodeId, Report> reports_;
  uint64_t connection_count_ = 0;
};

}  // namespace quorate::node
