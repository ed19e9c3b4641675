// The cluster under test, as its clients see it.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/cluster_config.h"
#include "tools/bench/history.h"
#include "tools/bench/schema.h"

namespace quorate::bench {

struct Topology {
  Engine engine = Engine::kQuorate;
  ClusterConfig config;  // With PostgreSQL, the first node is the primary.
  std::string user = "admin";
  bool has_client_cpus = false;  // No node runs on the CPUs of this process, but the emulator may.
  bool has_status_endpoints = false;
  // True if all nodes are on the clients' machine, so a client that uses another site's node does not pay
  // the round trip, and the generator must add it.
  bool adds_remote_round_trips = false;
  std::map<std::pair<std::string, std::string>, Micros> round_trips;  // By both orders of two sites.

  std::vector<std::string> get_site_names() const;  // In order of first appearance.
  std::vector<NodeConfig> get_writable_nodes() const;
  Micros get_round_trip(const std::string& first_site, const std::string& second_site) const;  // Or 0.

  // The shortest time from `site` to `master`, on to a majority of voters that spans two sites, and back to
  // `site`, if there is such a majority among `reachable_nodes`.
  std::optional<Micros> compute_floor(const std::string& site, const std::string& master,
                                      const std::vector<std::string>& reachable_nodes) const;
};

}  // namespace quorate::bench
