#include "tools/bench/topology.h"

#include <algorithm>

namespace quorate::bench {

std::vector<std::string> Topology::get_site_names() const {
  std::vector<std::string> sites;
  for (const NodeConfig& node : config.nodes) {
    if (std::ranges::count(sites, node.site) == 0) sites.push_back(node.site);
  }
  return sites;
}

std::vector<NodeConfig> Topology::get_writable_nodes() const {
  return engine == Engine::kQuorate ? config.nodes : std::vector{config.nodes.front()};
}

Micros Topology::get_round_trip(const std::string& first_site, const std::string& second_site) const {
  const auto found = round_trips.find({first_site, second_site});
  return found == round_trips.end() ? 0 : found->second;
}

std::optional<Micros> Topology::compute_floor(const std::string& site, const std::string& master,
                                              const std::vector<std::string>& reachable_nodes) const {
  const std::string& master_site = config.get_node(master).site;
  std::vector<std::pair<Micros, std::string>> votes;  // The time of arrival, and the voter's site.
  for (const std::string& name : reachable_nodes) {
    const NodeConfig& node = config.get_node(name);
    const Micros round_trips_sum = get_round_trip(site, master_site) +
                                   get_round_trip(master_site, node.site) + get_round_trip(node.site, site);
    if (node.is_voter) votes.emplace_back(round_trips_sum / 2, node.site);
  }
  std::ranges::sort(votes);
  const auto majority =
      static_cast<size_t>(std::ranges::count(config.nodes, true, &NodeConfig::is_voter) / 2 + 1);
  bool has_enough_sites = get_site_names().size() == 1;
  for (size_t index = 0; index < votes.size(); ++index) {
    has_enough_sites |= votes[index].second != votes.front().second;
    if (index + 1 >= majority && has_enough_sites) return votes[index].first;
  }
  return std::nullopt;
}

}  // namespace quorate::bench
