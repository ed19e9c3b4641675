#include "cli/cluster_view.h"

#include <algorithm>
#include <future>
#include <set>

#include "base/derived_keys.h"
#include "consensus/quorum.h"
#include "http/client.h"

namespace quorate::cli {
namespace {

std::vector<NodeConfig> list_voters(const std::vector<node::MemberStatus>& members) {
  std::vector<NodeConfig> voters;
  for (const node::MemberStatus& member : members) {
    if (member.is_voter) voters.push_back({.name = member.name, .site = member.site});
  }
  return voters;
}

}  // namespace

const node::Status* ClusterView::find_status(const std::string& name) const {
  const auto entry = statuses.find(name);
  return entry == statuses.end() ? nullptr : &entry->second;
}

const node::Status* ClusterView::find_master() const {
  const node::Status* master = nullptr;
  for (const auto& [name, status] : statuses) {
    if (status.role == "master" && (master == nullptr || status.term > master->term)) master = &status;
  }
  return master;
}

bool ClusterView::can_serve(const std::string& name) const {
  const node::Status* status = find_status(name);
  const node::Status* master = find_master();
  return status != nullptr && status->can_serve && (master == nullptr || status->master == master->name);
}

bool ClusterView::can_vote(const std::string& name) const {
  return can_serve(name) && find_status(name)->can_vote != false &&
         find_status(name)->is_failing_repeatedly != true;
}

bool ClusterView::has_answering_quorum() const {
  const std::vector<NodeConfig> voters = list_voters(get_members());
  if (voters.empty()) return false;
  const consensus::Quorum quorum({consensus::make_membership(voters)});
  return quorum.is_reached(
      [&](NodeId id) { return find_status(quorum.find_member(id)->config.name) != nullptr; });
}

bool ClusterView::can_reach(const std::string& name, const std::string& peer_name) const {
  const node::Status* status = find_status(name);
  return name == peer_name ||
         (status != nullptr && std::ranges::any_of(status->members, [&](const node::MemberStatus& member) {
            return member.name == peer_name && member.round_trip_ms;
          }));
}

std::vector<node::MemberStatus> ClusterView::get_members() const {
  if (const node::Status* master = find_master()) return master->members;
  const auto latest =
      std::ranges::max_element(statuses, {}, [](const auto& entry) { return entry.second.commit_index; });
  return latest == statuses.end() ? std::vector<node::MemberStatus>() : latest->second.members;
}

std::vector<std::string> ClusterView::find_critical_sites() const {
  const std::vector<NodeConfig> voters = list_voters(get_members());
  if (voters.empty()) return {};
  std::set<std::string> sites;
  for (const NodeConfig& voter : voters) sites.insert(voter.site);
  const consensus::Quorum quorum({consensus::make_membership(voters)});
  std::erase_if(sites, [&](const std::string& lost_site) {
    const auto survives = [&](const NodeConfig& voter) {
      return voter.site != lost_site && can_vote(voter.name);
    };
    return std::ranges::any_of(voters, [&](const NodeConfig& candidate) {
      return survives(candidate) && quorum.is_reached([&](NodeId id) {
        const NodeConfig& voter = quorum.find_member(id)->config;
        return survives(voter) && can_reach(candidate.name, voter.name);
      });
    });
  });
  return {sites.begin(), sites.end()};
}

std::vector<std::string> ClusterView::find_quorum() const {
  const node::Status* master = find_master();
  if (master == nullptr) return {};
  std::vector<node::MemberStatus> candidates = master->members;
  std::erase_if(candidates, [&](const node::MemberStatus& member) {
    const bool has_voted = member.round_trip_ms && member.voted_index >= master->commit_index;
    return !member.is_voter || (member.name != master->name && !has_voted);
  });
  std::ranges::sort(candidates, {}, &node::MemberStatus::round_trip_ms);

  const consensus::Quorum quorum({consensus::make_membership(list_voters(master->members))});
  std::set<std::string> names;
  for (const node::MemberStatus& candidate : candidates) {
    names.insert(candidate.name);
    if (quorum.is_reached([&](NodeId id) { return names.contains(quorum.find_member(id)->config.name); })) {
      return {names.begin(), names.end()};
    }
  }
  return {};
}

Address get_reachable_address(const NodeConfig& node, const Address& address) {
  const bool is_wildcard = address.host == "0.0.0.0" || address.host == "::";
  return {is_wildcard ? node.peer_address.host : address.host, address.port};
}

ClusterView fetch_cluster_view(const ClusterConfig& config, std::chrono::milliseconds timeout) {
  std::map<std::string, std::future<std::optional<node::Status>>> replies;
  for (const NodeConfig& node : config.nodes) {
    replies[node.name] = std::async(std::launch::async, [&node, &config, timeout] {
      return http::fetch_status(get_reachable_address(node, node.http_address), timeout,
                                derive_monitoring_token(config.secret));
    });
  }
  ClusterView view;
  for (auto& [name, reply] : replies) {
    // Another node may have taken over the address.
    std::optional<node::Status> status = reply.get();
    if (status && status->name == name) view.statuses[name] = std::move(*status);
  }
  return view;
}

}  // namespace quorate::cli
