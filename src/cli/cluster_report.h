// What `quorate status` and the status page show.
#pragma once

#include <boost/json/object.hpp>

#include "cli/cluster_view.h"

namespace quorate::cli {

struct NodeReport {
  std::string name;
  std::string site;
  bool is_member = false;
  bool is_voter = false;
  std::string role;
  bool can_serve = false;
  bool can_vote = false;
  bool is_failing_repeatedly = false;
  bool is_replaying = false;  // Its log, at its start.
  std::optional<std::string> wait_reason;
  std::optional<std::string> alarm;
  std::optional<std::string> version;
  std::optional<uint64_t> lag_count;    // Committed log entries that the node has not applied.
  std::optional<double> round_trip_ms;  // From the master.
  std::optional<int64_t> pending_job_count;
  std::map<std::string, double> peer_round_trips_ms;  // By name, to the members that the node reaches.
};

struct ClusterReport {
  std::optional<std::string> master;
  Term term;
  Index commit_index;
  std::vector<std::string> quorum;
  std::vector<std::string> critical_sites;
  bool has_answering_quorum = false;
  std::vector<NodeReport> nodes;  // The members, then the other nodes of the cluster file.

  bool can_lose_any_site() const { return master && critical_sites.empty(); }
};

ClusterReport make_report(const ClusterConfig& config, const ClusterView& view);

boost::json::object convert_to_json(const ClusterReport& report);

}  // namespace quorate::cli
