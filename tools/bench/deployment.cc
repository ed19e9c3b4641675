#include "tools/bench/deployment.h"

#include <algorithm>

#include "base/cpu/cpu_assignment.h"
#include "base/derived_keys.h"
#include "http/client.h"

namespace quorate::bench {
namespace {

NodeConfig parse_node_address(const std::string& text) {
  const size_t separator = text.find('=');
  if (separator == 0 || separator == std::string::npos) {
    throw std::runtime_error(fmt::format("--node {:?} is not SITE=HOST:PORT", text));
  }
  const std::string address = text.substr(separator + 1);
  return {.name = address, .site = text.substr(0, separator), .sql_address = parse_address(address)};
}

std::string get_environment_variable(const char* name, const std::string& default_value) {
  const char* value = std::getenv(name);
  return value == nullptr ? default_value : value;
}

bool is_on_this_machine(const NodeConfig& node) {
  const std::string& host = node.sql_address.host;
  return host.starts_with("127.") || host == "localhost" || host == "::1";
}

}  // namespace

Deployment::Deployment(const DeploymentOptions& options) : topology_{.engine = options.engine} {
  if (!options.node_addresses.empty()) {
    topology_.user = get_environment_variable("PGUSER", topology_.user);
    topology_.config.name = get_environment_variable("PGDATABASE", topology_.user);
    topology_.config.admin_password = get_environment_variable("PGPASSWORD", "");
    for (const std::string& text : options.node_addresses)
      topology_.config.nodes.push_back(parse_node_address(text));
    return;
  }
  topology_.has_status_endpoints = options.engine == Engine::kQuorate;
  if (options.is_local()) {
    start_local_cluster(options);
  } else {
    topology_.config = load_cluster_config(options.config_path);
    topology_.adds_remote_round_trips = std::ranges::all_of(topology_.config.nodes, is_on_this_machine);
    if (topology_.has_status_endpoints) measure_round_trips();
  }
}

void Deployment::start_local_cluster(const DeploymentOptions& options) {
  dev::LocalClusterOptions local = options.local;
  if (options.engine != Engine::kQuorate) {
    local.executable = postgres_launcher_.emplace(options.postgres_bin_directory, local).get_path();
    local.use_cpu_partition = false;  // The primary does most of the work.
  }
  const cpu_set_t all_cpus = get_process_cpus();
  cluster_ = std::make_unique<dev::LocalCluster>(local);
  const cpu_set_t client_cpus = get_process_cpus();
  topology_.has_client_cpus = CPU_EQUAL(&all_cpus, &client_cpus) == 0;
  topology_.config = cluster_->get_config();
  topology_.adds_remote_round_trips = true;
  for (const std::string& source : cluster_->get_site_names()) {
    for (const std::string& destination : cluster_->get_site_names()) {
      if (source == destination || !cluster_->is_emulated()) continue;
      topology_.round_trips[{source, destination}] =
          2 * cluster_->get_link_conditions(source, destination).delay.count();
    }
  }
  if (options.engine == Engine::kQuorate) {
    cluster_->wait_until_healthy("all", std::chrono::minutes(1));
  } else {
    postgres_peer_.emplace(*cluster_, options.postgres_bin_directory, options.postgres_settings, topology_);
  }
}

// Takes the lowest round trip that any node has measured between each two sites.
void Deployment::measure_round_trips() {
  for (const NodeConfig& node : topology_.config.nodes) {
    const node::Status status = http::fetch_status(node.http_address, std::chrono::seconds(1),
                                                   derive_monitoring_token(topology_.config.secret))
                                    .value_or(node::Status{});
    for (const node::MemberStatus& member : status.members) {
      if (member.site == node.site || !member.round_trip_ms) continue;
      const auto round_trip = static_cast<Micros>(*member.round_trip_ms * kMillisecond);
      Micros& lowest = topology_.round_trips.try_emplace({node.site, member.site}, round_trip).first->second;
      topology_.round_trips[{member.site, node.site}] = lowest = std::min(lowest, round_trip);
    }
  }
}

}  // namespace quorate::bench
