#include "transport/transport.h"

#include <absl/container/flat_hash_map.h>

#include <boost/asio/steady_timer.hpp>
#include <csignal>

#include "base/codec.h"
#include "transport/hello.h"
#include "transport/link.h"
#include "transport/tls_context.h"

namespace quorate::transport {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;

constexpr auto kMaintenanceInterval = std::chrono::milliseconds(50);

// make_node_id is odd and no cryptographic hash. The holder of a backup key gets an even ID other than 0, so
// that no choice of its name lets it take the links of a node.
NodeId make_backup_tool_id(const NodeConfig& tool) {
  return {(make_node_id(tool).value & ~uint64_t{1}) | 2};
}

struct Peer {
  Peer(LocalNode& local_node, NodeId id, const NodeConfig& node) {
    for (size_t index = 0; index < links.size(); ++index) {
      links[index] = std::make_unique<Link>(local_node, logger, id, node, static_cast<Channel>(index));
    }
  }

  Link& get_link(Channel channel) const { return *links[static_cast<size_t>(channel)]; }

  RateLimitedLogger logger;
  std::shared_ptr<PeerAddress> address;  // Null for a node that is accepted but not dialed.
  bool is_voter = false;
  std::array<std::unique_ptr<Link>, kChannelNames.size()> links;
};

}  // namespace

// Observes accepted connections until their hello assigns them to a link.
class Transport::Implementation final : public std::enable_shared_from_this<Implementation>,
                                        public ConnectionObserver {
 public:
  Implementation(asio::io_context& io_context, const ClusterConfig& config, const NodeConfig& self,
                 FormatVersions versions, Handlers handlers)
      : local_node_{io_context,         config.name, self, std::move(versions), make_tls_context(config),
                    std::move(handlers)},
        acceptor_(io_context),
        timer_(io_context) {
    std::signal(SIGPIPE, SIG_IGN);  // OpenSSL writes without MSG_NOSIGNAL.
    listen_on(self.peer_address);
  }

  ~Implementation() { local_node_.datagram_socket->close(); }

  void set_peers(const std::vector<NodeConfig>& nodes, bool is_voter) {
    is_voter_ = is_voter;
    absl::flat_hash_map<NodeId, std::shared_ptr<PeerAddress>> old_addresses;
    for (const auto& [id, peer] : peers_) old_addresses[id] = std::move(peer->address);
    for (const NodeConfig& node : nodes) {
      if (node.name == local_node_.config.name) continue;
      std::shared_ptr<PeerAddress> address = old_addresses[make_node_id(node)];
      if (!address) address = std::make_shared<PeerAddress>(local_node_.io_context, node.peer_address);
      Peer& peer = get_or_add_peer(make_node_id(node), node);
      peer.address = std::move(address);
      peer.is_voter = node.is_voter;
    }
    maintain_links(Clock::now());
  }

  template <typename... Arguments>
  void send(NodeId peer_id, Channel channel, size_t message_bytes, Arguments... arguments) {
    const auto entry = peers_.find(peer_id);
    if (entry != peers_.end()) entry->second->get_link(channel).send(message_bytes, std::move(arguments)...);
  }

  bool is_ready(NodeId peer_id, Channel channel) const {
    const auto entry = peers_.find(peer_id);
    return entry != peers_.end() && entry->second->get_link(channel).is_ready();
  }

  void run_maintenance() {
    const TimePoint now = Clock::now();
    if (!is_accepting_) accept_next_connection();
    std::erase_if(anonymous_connections_, [&](const ConnectionHandle& connection) {
      return now - connection->get_creation_time() > kHandshakeTimeout;
    });
    maintain_links(now);
    for (const auto& [id, peer] : peers_) std::ranges::for_each(peer->links, &Link::report_transfer_progress);
    absl::erase_if(peers_, [](const auto& entry) {
      return !entry.second->address && std::ranges::none_of(entry.second->links, &Link::is_established);
    });
    timer_.expires_after(kMaintenanceInterval);
    timer_.async_wait([weak_self = weak_from_this()](const error_code&) {
      if (const auto self = weak_self.lock()) self->run_maintenance();
    });
  }

 private:
  void listen_on(const Address& address) {
    asio::io_context& io_context = local_node_.io_context;
    try {
      const Endpoint endpoint =
          *tcp::resolver(io_context)
               .resolve(address.host, std::to_string(address.port), tcp::resolver::numeric_service)
               .begin();
      acceptor_ = tcp::acceptor(io_context, endpoint);
      local_node_.datagram_socket = std::make_shared<DatagramSocket>(
          io_context, DatagramSocket::Endpoint(endpoint.address(), endpoint.port()));
    } catch (const boost::system::system_error& error) {
      throw ConfigError(fmt::format("cannot listen for peers on {} (TCP and UDP): {}",
                                    format_address(address), error.code().message()));
    }
    local_node_.datagram_socket->start_receiving();
  }

  Peer& get_or_add_peer(NodeId id, const NodeConfig& node) {
    std::unique_ptr<Peer>& peer = peers_[id];
    if (!peer) peer = std::make_unique<Peer>(local_node_, id, node);
    return *peer;
  }

  void maintain_links(TimePoint now) {
    for (const auto& [id, peer] : peers_) {
      for (const auto& link : peer->links) {
        if (is_tool_address(local_node_.config.peer_address) &&
            link.get() != &peer->get_link(Channel::kSnapshot))
          continue;
        link->maintain_connection(now, peer->address.get());
        if (is_voter_ && peer->is_voter) link->prepare_for_failover();
      }
    }
  }

  void accept_next_connection() {
    is_accepting_ = true;
    acceptor_.async_accept(local_node_.io_context,
                           [weak_self = weak_from_this()](const error_code& error, Socket socket) {
                             if (const auto self = weak_self.lock())
                               self->handle_accept(error, std::move(socket));
                           });
  }

  void handle_accept(const error_code& error, Socket socket) {
    if (error) {
      logger_.log_warning("cannot accept a peer connection: " + error.message());
      is_accepting_ = false;  // Retrying at once would spin while file descriptors are exhausted.
      return;
    }
    accept_next_connection();
    error_code endpoint_error;
    const Endpoint endpoint = socket.remote_endpoint(endpoint_error);
    if (endpoint_error) return;  // It has already been reset.
    // Dropping the oldest, not the newest, keeps idle connections from locking peers out.
    if (anonymous_connections_.size() == limits::kMaxUnauthenticatedPeerConnectionCount) {
      anonymous_connections_.pop_front();
    }
    anonymous_connections_
        .emplace_back(
            std::make_shared<Connection>(std::move(socket), endpoint, local_node_.tls_context, *this))
        ->start_as_server();
  }

  ConnectionHandle extract_anonymous_connection(const Connection& connection) {
    const auto position = std::ranges::find(anonymous_connections_, &connection, &ConnectionHandle::get);
    ConnectionHandle handle = std::move(*position);
    anonymous_connections_.erase(position);
    return handle;
  }

  void handle_message(Connection& connection, std::string_view message,
                      Attachments /*attachments*/) override {
    const Hello hello =
        parse_hello(message, local_node_.versions, local_node_.cluster_name, local_node_.config);
    const NodeConfig sender{.name = hello.sender_name, .peer_address = hello.sender_address};
    const bool has_secret = connection.has_client_proved_secret();
    if (!has_secret && (!is_tool_address(sender.peer_address) || hello.channel != Channel::kSnapshot))
      throw DecodeError("the peer has only the backup key, but connects as a node");
    get_or_add_peer(has_secret ? make_node_id(sender) : make_backup_tool_id(sender), sender)
        .get_link(hello.channel)
        .accept_connection(extract_anonymous_connection(connection), hello.versions.semantics);
  }

  void handle_failure(Connection& connection, const std::string& reason, bool is_misconfigured) override {
    if (is_misconfigured) {
      logger_.log_warning(fmt::format("refused a peer connection from {}: {}",
                                      connection.get_remote_endpoint().address().to_string(), reason));
    }
    extract_anonymous_connection(connection);
  }

  LocalNode local_node_;
  bool is_voter_ = true;
  tcp::acceptor acceptor_;
  bool is_accepting_ = false;
  asio::steady_timer timer_;
  RateLimitedLogger logger_;
  std::deque<ConnectionHandle> anonymous_connections_;  // Oldest first.
  absl::flat_hash_map<NodeId, std::unique_ptr<Peer>> peers_;
};

Transport::Transport(asio::io_context& io_context, const ClusterConfig& config, const NodeConfig& self,
                     FormatVersions versions, Handlers handlers)
    : implementation_(std::make_shared<Implementation>(io_context, config, self, std::move(versions),
                                                       std::move(handlers))) {
  implementation_->run_maintenance();
}

Transport::~Transport() = default;

void Transport::set_peers(const std::vector<NodeConfig>& peers, bool is_voter) {
  implementation_->set_peers(peers, is_voter);
}

bool Transport::is_ready(NodeId peer, Channel channel) const {
  return implementation_->is_ready(peer, channel);
}

void Transport::send(NodeId peer, Channel channel, std::string_view message, Attachments attachments) {
  implementation_->send(peer, channel, get_message_bytes(message, attachments), message, attachments);
}

void Transport::send(NodeId peer, Channel channel, SharedBytes message) {
  const size_t message_bytes = message->size();
  implementation_->send(peer, channel, message_bytes, std::move(message));
}

}  // namespace quorate::transport
