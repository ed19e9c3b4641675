#include "backup/cluster_client.h"

#include <boost/asio/ip/host_name.hpp>
#include <fstream>
#include <random>

namespace quorate::backup {
namespace {

constexpr Duration kDescribeTimeout = std::chrono::seconds(3);
// On a saturated machine, the handshakes alone can take longer than kDescribeTimeout.
constexpr int kMaxRoundCount = 3;
// A request is dropped while its link is connecting. The timeout doubles with each attempt.
constexpr Duration kFirstAttemptTimeout = std::chrono::milliseconds(50);
constexpr Duration kReadIndexTimeout = std::chrono::seconds(10);
constexpr Duration kReadIndexPollInterval = std::chrono::milliseconds(5);

// Names the scope of abstract socket addresses: one network namespace of one kernel. Machines and containers
// may have the same host name.
std::string describe_network_namespace() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  std::error_code ignored;  // Without /proc, only the host name remains.
  id += std::filesystem::read_symlink("/proc/thread-self/ns/net", ignored).string();
  return fmt::format("{} ({:08x})", boost::asio::ip::host_name(),
                     static_cast<uint32_t>(XXH3_64bits(id.data(), id.size())));
}

// Nodes keep one link and one session for each name. So clients that run at once need different names,
// and a later one reuses a name, and so replaces the session that its predecessor has left. Binding
// `reservation` to an abstract socket address holds a name until the process ends. No node's name has a
// space.
std::string reserve_client_name(boost::asio::local::datagram_protocol::socket& reservation) {
  reservation.open();
  for (int number = 1;; ++number) {
    boost::system::error_code error;
    std::ignore = reservation.bind(fmt::format("{}quorate-client-{}", '\0', number), error);
    if (!error) return fmt::format("client {} on {}", number, describe_network_namespace());
    if (error != boost::asio::error::address_in_use) throw boost::system::system_error(error, "bind");
  }
}

}  // namespace

// The transport needs an address to listen on, which no node dials.
ClusterClient::ClusterClient(const ClusterConfig& config)
    : config_(config),
      host_(
          config, {.name = reserve_client_name(name_reservation_), .peer_address = {"127.0.0.1", 0}},
          [](NodeId, std::string_view) -> std::string { throw DecodeError("a client serves no snapshot"); }) {
}

std::optional<Source> ClusterClient::describe_node(const std::string& name) {
  for (Duration timeout = kFirstAttemptTimeout; timeout < kDescribeTimeout; timeout *= 2) {
    const TimePoint sent_at = Clock::now();
    if (const auto state = host_.try_call(get_node_id(name), node::snapshot_protocol::Describe{}, timeout))
      return Source{name, *state, Clock::now() - sent_at};
  }
  return std::nullopt;
}

std::optional<Index> ClusterClient::find_read_index(const std::vector<Source>& sources, Duration timeout) {
  std::random_device random;
  const node::snapshot_protocol::PollReadIndex request{std::uniform_int_distribution<uint64_t>(1)(random)};
  for (const TimePoint deadline = Clock::now() + timeout; Clock::now() < deadline;) {
    for (const Source& source : sources) {
      if (const auto index = host_.try_call(get_node_id(source.name), request, kDescribeTimeout))
        return index;
    }
    std::this_thread::sleep_for(kReadIndexPollInterval);
  }
  return std::nullopt;
}

Index ClusterClient::get_read_index(const std::vector<Source>& sources) {
  if (const std::optional<Index> index = find_read_index(sources, kReadIndexTimeout)) return *index;
  throw node::TransferError(
      "no master with a quorum answers, so a copy could lack acknowledged writes; if the quorum is lost for "
      "good, stop a node and pass its --node and --data-dir to `quorate backup` or `quorate export`");
}

std::vector<Source> ClusterClient::describe_nodes() {
  std::vector<std::future<std::optional<Source>>> replies(config_.nodes.size());
  std::ranges::transform(config_.nodes, replies.begin(), [this](const NodeConfig& node) {
    return std::async(std::launch::async, &ClusterClient::describe_node, this, node.name);
  });
  std::vector<Source> sources;
  for (auto& reply : replies) {
    if (std::optional<Source> source = reply.get()) sources.push_back(std::move(*source));
  }
  return sources;
}

std::vector<Source> ClusterClient::find_sources(const std::set<std::string>& expected_names) {
  std::vector<Source> sources;
  const auto has_answered = [&](const std::string& name) {
    return std::ranges::count(sources, name, &Source::name) > 0;
  };
  for (int round = 0; round < kMaxRoundCount; ++round) {
    sources = describe_nodes();
    if (!sources.empty() && std::ranges::all_of(expected_names, has_answered)) break;
  }
  if (sources.empty()) {
    throw node::TransferError(
        "no node answers at its peer_address; check that the nodes run this release, with the same cluster "
        "name, and that the secret or backup key is the current one");
  }
  std::ranges::sort(sources, {}, [](const Source& source) {
    // Without a master, the node that knows the most commits is the best.
    const uint64_t lag = source.state.is_current ? 0 : ~source.state.readable_index.value;
    return std::tuple(lag, source.state.is_master, source.round_trip);
  });
  return sources;
}

const Source& choose_source(const std::vector<Source>& sources, const std::string& node_name) {
  const auto source =
      node_name.empty() ? sources.begin() : std::ranges::find(sources, node_name, &Source::name);
  if (source == sources.end())
    throw node::TransferError(fmt::format("node {} does not answer at its peer_address", node_name));
  return *source;
}

}  // namespace quorate::backup
