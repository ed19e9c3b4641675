#pragma once

#include <mutex>
#include <vector>

#include "consensus/core.h"
#include "node/database.h"

namespace quorate::node {

// Starts operators' changes on the consensus core, and reports their outcomes. See Database::change_cluster.
class ClusterChangeTracker {
 public:
  struct Request {
    ClusterChange change;
    Interrupt interrupt;
    Callback<ClusterChangeOutcome> on_outcome;
    TimePoint submitted_at;
    TimePoint started_at;
    std::optional<Term> start_term;  // Set once the core has accepted the change.
    bool has_joined = false;         // The settings of an AddNode or SetNode have committed.
  };

  // Thread-safe.
  void submit_change(ClusterChange change, Interrupt interrupt, Callback<ClusterChangeOutcome> on_outcome);
  // Call periodically on the thread that owns `core`.
  void advance_changes(consensus::Core& core, TimePoint now);

 private:
  std::mutex mutex_;
  std::vector<Request> requests_;
};

}  // namespace quorate::node
