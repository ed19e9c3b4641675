#include "cli/cluster_report.h"

#include <boost/json.hpp>

namespace quorate::cli {
namespace {

namespace json = boost::json;

std::vector<NodeReport> list_nodes(const ClusterConfig& config, const ClusterView& view) {
  std::vector<NodeReport> nodes;
  for (const node::MemberStatus& member : view.get_members()) {
    nodes.push_back({.name = member.name,
                     .site = member.site,
                     .is_member = true,
                     .is_voter = member.is_voter,
                     .role = "unlisted",
                     .round_trip_ms = view.find_master() != nullptr ? member.round_trip_ms : std::nullopt});
  }
  for (const NodeConfig& node : config.nodes) {
    const auto member = std::ranges::find(nodes, node.name, &NodeReport::name);
    (member != nodes.end() ? *member : nodes.emplace_back(NodeReport{node.name, node.site})).role =
        "unreachable";
  }
  return nodes;
}

template <typename T>
json::value convert_optional(const std::optional<T>& value) {
  return value ? json::value(*value) : json::value(nullptr);
}

}  // namespace

ClusterReport make_report(const ClusterConfig& config, const ClusterView& view) {
  ClusterReport report{.quorum = view.find_quorum(),
                       .critical_sites = view.find_critical_sites(),
                       .has_answering_quorum = view.has_answering_quorum(),
                       .nodes = list_nodes(config, view)};
  if (const node::Status* master = view.find_master()) report.master = master->name;
  for (const auto& [name, status] : view.statuses) {
    if (status.alarm) continue;  // Its indexes are those of another history.
    report.term = std::max(report.term, status.term);
    report.commit_index = std::max(report.commit_index, status.commit_index);
  }
  for (NodeReport& node : report.nodes) {
    const node::Status* status = view.find_status(node.name);
    if (status == nullptr) continue;
    node.role = status->role;
    node.can_serve = view.can_serve(node.name);
    node.can_vote = node.is_voter && view.can_vote(node.name);
    node.is_failing_repeatedly = status->is_failing_repeatedly == true;
    node.is_replaying = status->members.empty();
    node.wait_reason = status->wait_reason;
    node.alarm = status->alarm;
    node.version = status->version;
    if (!status->alarm) node.lag_count = report.commit_index - status->applied_index;
    node.pending_job_count = status->pending_job_count;
    for (const node::MemberStatus& peer : status->members) {
      if (peer.round_trip_ms) node.peer_round_trips_ms[peer.name] = *peer.round_trip_ms;
    }
  }
  return report;
}

json::object convert_to_json(const ClusterReport& report) {
  json::array nodes;
  for (const NodeReport& node : report.nodes) {
    nodes.push_back({{"name", node.name},
                     {"site", node.site},
                     {"member", node.is_member},
                     {"voter", node.is_voter},
                     {"role", node.role},
                     {"can_serve", node.can_serve},
                     {"can_vote", node.can_vote},
                     {"failing_repeatedly", node.is_failing_repeatedly},
                     {"replaying", node.is_replaying},
                     {"wait_reason", convert_optional(node.wait_reason)},
                     {"alarm", convert_optional(node.alarm)},
                     {"version", convert_optional(node.version)},
                     {"lag_count", convert_optional(node.lag_count)},
                     {"round_trip_ms", convert_optional(node.round_trip_ms)},
                     {"peer_round_trips_ms", json::value_from(node.peer_round_trips_ms)},
                     {"pending_job_count", convert_optional(node.pending_job_count)}});
  }
  return {{"master", convert_optional(report.master)},
          {"term", report.term.value},
          {"commit_index", report.commit_index.value},
          {"quorum", json::value_from(report.quorum)},
          {"can_lose_any_site", report.can_lose_any_site()},
          {"critical_sites", json::value_from(report.critical_sites)},
          {"has_answering_quorum", report.has_answering_quorum},
          {"nodes", std::move(nodes)}};
}

}  // namespace quorate::cli
