#include "tools/bench/router.h"

#include <sys/epoll.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>

#include "base/check.h"

namespace quorate::bench {
namespace {

// Clients leave a node that is silent for this long while other nodes answer. When all are silent, as in an
// election, they wait kOutageTimeoutFactor times as long.
constexpr Micros kSilenceTimeout = 300 * kMillisecond;
constexpr Micros kOutageTimeoutFactor = 10;
constexpr Micros kOutageThreshold = 50 * kMillisecond;

constexpr Micros kScanInterval = kSecond;

constexpr size_t kDefaultWriteConnectionCount = 8;

// A read has a connection to itself. The pools hold the reads that arrive in these times.
constexpr double kLinearizableReadSeconds = 0.12;
constexpr double kSessionReadSeconds = 0.01;
constexpr double kMaxRateForReadPools = 160'000;  // Bounds the number of sockets.

// `pool_count` is the number of pools, over all threads, that share the load of their own sites.
PoolOptionsByChannel size_pools(const LoadState& state, size_t pool_count, bool is_own_site,
                                bool takes_writes) {
  const LoadOptions& options = state.options;
  const double reads_per_second = std::min(options.max_rate, kMaxRateForReadPools) * options.reads_per_write /
                                  2 / static_cast<double>(pool_count);
  const auto size_read_pool = [&](double seconds) -> size_t {
    if (reads_per_second == 0) return 0;
    return static_cast<size_t>(std::ceil((reads_per_second * seconds + 4) / (is_own_site ? 1 : 2)));
  };
  PoolOptions writes{kDefaultWriteConnectionCount, LoadOptions().max_write_depth};
  if (is_own_site && options.write_connection_count) {
    writes = {(*options.write_connection_count + pool_count - 1) / pool_count, options.max_write_depth};
  }
  // As in most drivers' pools, a block gets the connection that was returned last.
  if (state.schema.writes_in_blocks) writes = {writes.connection_count, 1, /*is_last_in_first_out=*/true};
  if (!takes_writes) writes = {};
  return {writes, options.low_priority_fraction > 0 ? writes : PoolOptions{},
          PoolOptions{size_read_pool(kLinearizableReadSeconds)},
          PoolOptions{size_read_pool(kSessionReadSeconds)},
          PoolOptions{state.schema.barrier_statement ? Router::kBarrierConnectionCount : 0}};
}

}  // namespace

Router::Router(LoadState& state, const std::string& site, size_t threads_per_site,
               NodeClient::Handler& handler)
    : state_(state), epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)) {
  QUORATE_CHECK(epoll_descriptor_ >= 0);
  const Topology& topology = state.topology;
  const std::vector<NodeConfig> nodes = topology.get_writable_nodes();
  const size_t pool_count = std::max<size_t>(1, std::ranges::count(nodes, site, &NodeConfig::site)) *
                            threads_per_site * state.options.client_sites.size();
  std::map<std::pair<bool, Micros>, std::vector<uint16_t>> by_distance;
  for (const NodeConfig& node : nodes) {
    const Micros round_trip = topology.get_round_trip(site, node.site);
    all_node_indexes_.push_back(static_cast<uint16_t>(nodes_.size()));
    by_distance[{node.site != site, round_trip}].push_back(all_node_indexes_.back());
    nodes_.push_back(
        {.name = node.name,
         .client = std::make_unique<NodeClient>(
             topology, node, all_node_indexes_.back(),
             size_pools(state, pool_count, node.site == site, node.is_voter), epoll_descriptor_, handler),
         .added_latency = topology.adds_remote_round_trips ? round_trip : 0});
  }
  for (auto& [distance, node_indexes] : by_distance)
    node_indexes_by_distance_.push_back(std::move(node_indexes));
}

Router::~Router() {
  close(epoll_descriptor_);
}

uint16_t Router::select_node(const std::vector<uint16_t>& candidates, const Request& request,
                             uint64_t affinity) const {
  uint16_t best_index = Request::kNoNode;
  int best_score = 0;
  for (size_t offset = 0; offset < candidates.size() && best_score < 4; ++offset) {
    const uint16_t node_index = candidates[(affinity + offset) % candidates.size()];
    const NodeClient& client = *nodes_[node_index].client;
    if (!client.is_usable(request.channel)) continue;
    const int score =
        1 + (node_index != request.node_index ? 2 : 0) + (client.has_spare_capacity(request.channel) ? 1 : 0);
    if (score > best_score) std::tie(best_index, best_score) = std::pair(node_index, score);
  }
  return best_index;
}

uint16_t Router::route_request(Request request, uint64_t affinity) {
  uint16_t node_index =
      request.is_duplicate ? select_node(all_node_indexes_, request, affinity) : Request::kNoNode;
  for (const std::vector<uint16_t>& candidates : node_indexes_by_distance_) {
    if (node_index == Request::kNoNode) node_index = select_node(candidates, request, affinity);
  }
  request.node_index = node_index;
  if (node_index != Request::kNoNode) nodes_[node_index].client->submit_request(request);
  return node_index;
}

void Router::send_queued_requests() {
  for (Node& node : nodes_) node.client->send_queued_requests();
}

void Router::poll_replies(Micros timeout) {
  std::array<epoll_event, 64> events;
  const timespec duration{.tv_sec = timeout / kSecond, .tv_nsec = timeout % kSecond * 1000};
  const int event_count = epoll_pwait2(epoll_descriptor_, events.data(), events.size(), &duration, nullptr);
  QUORATE_CHECK(event_count >= 0 || errno == EINTR);
  for (int index = 0; index < event_count; ++index) {
    const auto key = std::bit_cast<NodeClient::EventKey>(uint64_t{events[index].data.u64});
    nodes_[key.node_index].client->handle_event(key.connection_id);
  }
}

void Router::maintain_connections(Micros now) {
  const bool is_outage = now - state_.last_acknowledgement_time > kOutageThreshold;
  for (Node& node : nodes_) {
    if (nodes_.size() > 1 && (node.has_refused || node.client->has_writes_in_flight())) {
      node.silent_time += is_outage ? kMaintenanceInterval / kOutageTimeoutFactor : kMaintenanceInterval;
    }
    if (node.silent_time > kSilenceTimeout) {
      node.client->close_all_connections();
      node.silent_time = 0;
      node.has_refused = false;
      node.commit_index = 0;
    }
    if (now >= next_scan_time_) node.client->close_silent_connections(kScanInterval);
    node.client->fill_pools(now);
  }
  if (now >= next_scan_time_) next_scan_time_ = now + kScanInterval;
}

void Router::close_all_connections() {
  for (Node& node : nodes_) node.client->close_all_connections();
}

void Router::record_progress(uint16_t node_index) {
  nodes_[node_index].silent_time = 0;
  nodes_[node_index].has_refused = false;
}

void Router::record_commit_index(uint16_t node_index, uint64_t commit_index) {
  nodes_[node_index].commit_index = std::max(nodes_[node_index].commit_index, commit_index);
}

std::string Router::describe_missing_connections() const {
  for (const Node& node : nodes_) {
    if (const size_t count = node.client->count_missing_connections(); count > 0) {
      return fmt::format("{} connections to node {} are missing: {}", count, node.name,
                         node.client->get_last_error());
    }
  }
  return "";
}

}  // namespace quorate::bench
