#include "transport/link.h"

#include <algorithm>

#include "base/codec.h"
#include "transport/hello.h"
#include "transport/peer_libraries.h"
#include "transport/tcp_tuning.h"

namespace quorate::transport {
namespace {

// The kernel repeats a lost SYN only after a second, so attempts overlap: a healed path is found
// within the interval, and a path with a longer round trip still connects.
constexpr auto kDialInterval = std::chrono::milliseconds(90);
constexpr auto kConnectTimeout = std::chrono::seconds(1);
// About twice what 40,000 small commands a second need, so that a backlog drains too.
constexpr size_t kFailoverReplicationBytesPerSecond = 24 * kMiB;
constexpr size_t kFailoverEscalationBytesPerSecond = 8 * kMiB;

// Tools come under ever new names, so they share their series. No node's name has a parenthesis.
prometheus::Labels make_labels(const NodeConfig& peer, Channel channel) {
  return {{"peer", is_tool_address(peer.peer_address) ? "(tools)" : peer.name},
          {"channel", std::string(kChannelNames[static_cast<size_t>(channel)])}};
}

}  // namespace

Link::Link(LocalNode& local_node, RateLimitedLogger& logger, NodeId peer_id, const NodeConfig& peer,
           Channel channel)
    : local_node_(local_node),
      logger_(logger),
      peer_name_(peer.name),
      peer_address_(peer.peer_address),
      peer_id_(peer_id),
      channel_(channel),
      sent_bytes_(metrics::get_counter("quorate_peer_sent_bytes_total", "Message bytes queued for a peer",
                                       make_labels(peer, channel))),
      received_bytes_(metrics::get_counter("quorate_peer_received_bytes_total",
                                           "Message bytes received from a peer", make_labels(peer, channel))),
      connection_count_(metrics::get_counter("quorate_peer_connections_total",
                                             "Connections established with a peer",
                                             make_labels(peer, channel))),
      queued_bytes_(metrics::get_gauge("quorate_peer_queued_bytes",
                                       "Bytes not yet written to a peer's socket",
                                       make_labels(peer, channel))) {}

Link::~Link() {
  publish_queued_bytes(0);
  if (established_) publish_library_differences("");
}

void Link::publish_library_differences(std::string differences) const {
  if (channel_ == Channel::kControl && !is_tool_address(peer_address_))
    set_library_differences(peer_name_, std::move(differences));
}

void Link::publish_queued_bytes(size_t byte_count) {
  queued_bytes_.Increment(static_cast<double>(byte_count));
  queued_bytes_.Decrement(static_cast<double>(std::exchange(published_queued_bytes_, byte_count)));
}

void Link::maintain_connection(TimePoint now, PeerAddress* address) {
  publish_queued_bytes(established_ ? established_->get_queued_bytes() : 0);
  // A stalled connection stays until its replacement is ready, since it may recover first.
  const bool needs_connection = (!established_ || established_->poll_stall(now)) && address != nullptr;
  const bool is_stalled = needs_connection && established_;
  if (!std::exchange(was_stalled_, is_stalled) && is_stalled) limit_next_attempt(*established_.get());
  if (established_ && address != nullptr && channel_ != Channel::kSnapshot) {
    established_->tune_for_latency(now, address->get_address().port);
  }
  std::erase_if(attempts_, [&](const ConnectionHandle& attempt) {
    const Duration age = now - attempt->get_creation_time();
    if (!attempt->is_connected()) return !needs_connection || age > kConnectTimeout;
    // Once the hello is sent, the peer may have switched to this attempt.
    if (!needs_connection && !attempt->is_authenticated()) return true;
    const bool has_expired = age > kHandshakeTimeout;
    // Only the peer's kernel knows of a lost reply to the hello. A paused peer does not authenticate.
    const bool has_stalled = attempt->poll_stall(now) || (has_expired && attempt->is_authenticated());
    if (has_stalled) limit_next_attempt(*attempt.get());
    return has_stalled || has_expired;
  });
  if (!needs_connection) next_segment_limit_.reset();
  if (needs_connection && now >= next_dial_time_ &&
      std::ranges::none_of(attempts_, &Connection::is_connected, &ConnectionHandle::get)) {
    start_attempt(now, *address);
  }
}

void Link::report_transfer_progress() const {
  if (established_ && established_->is_large_message_advancing() && local_node_.handlers.on_transfer_progress)
    local_node_.handlers.on_transfer_progress(peer_id_, channel_);
}

void Link::prepare_for_failover() {
  if (!established_) return;
  if (channel_ == Channel::kReplication) established_->prime_window(kFailoverReplicationBytesPerSecond);
  if (channel_ == Channel::kEscalation) established_->prime_window(kFailoverEscalationBytesPerSecond);
}

void Link::accept_connection(ConnectionHandle connection, const Semantics& peer_semantics) {
  // When the hellos of two attempts cross, both ends keep the one that the lesser name dialed.
  if (local_node_.config.name < peer_name_ &&
      std::ranges::any_of(attempts_, &Connection::is_authenticated, &ConnectionHandle::get)) {
    return;
  }
  connection->set_observer(*this);
  send_hello(*connection.get());
  adopt_connection(std::move(connection), peer_semantics);
}

void Link::handle_authentication(Connection& connection) {
  std::erase_if(attempts_, [&](const ConnectionHandle& attempt) { return attempt.get() != &connection; });
  send_hello(connection);
}

void Link::handle_message(Connection& connection, std::string_view message, Attachments attachments) {
  if (&connection == established_.get()) [[likely]] {
    received_bytes_.Increment(static_cast<double>(get_message_bytes(message, attachments)));
    local_node_.handlers.on_message(peer_id_, channel_, message, attachments);
    return;
  }
  const Hello hello =
      parse_hello(message, local_node_.versions, local_node_.cluster_name, local_node_.config);
  if (hello.sender_name != peer_name_ || hello.channel != channel_) {
    throw DecodeError("the reply to the hello names another node or channel");
  }
  adopt_connection(std::move(*std::ranges::find(attempts_, &connection, &ConnectionHandle::get)),
                   hello.versions.semantics);
}

void Link::handle_failure(Connection& connection, const std::string& reason, bool is_misconfigured) {
  if (is_misconfigured) logger_.log_warning(describe_event(reason));
  if (&connection != established_.get()) {
    std::erase_if(attempts_, [&](const ConnectionHandle& attempt) { return attempt.get() == &connection; });
    return;
  }
  if (channel_ == Channel::kControl) spdlog::info("{}", describe_event("disconnected: " + reason));
  established_ = ConnectionHandle();
  publish_library_differences("");
}

void Link::start_attempt(TimePoint now, PeerAddress& address) {
  const std::optional<Endpoint> endpoint = address.select_endpoint(attempt_count_);
  if (!endpoint) return;
  ++attempt_count_;
  next_dial_time_ = now + kDialInterval;
  ConnectionObserver& observer = *this;
  attempts_
      .emplace_back(
          std::make_shared<Connection>(make_socket(*endpoint), *endpoint, local_node_.tls_context, observer))
      ->start_as_client();
}

// If the first attempt after a stall connects, the path delivers a SYN but not the retransmissions. It may
// drop large packets without an ICMP error, so that attempt uses smaller segments. An outage fails it too,
// and ends with a later attempt, which has the full size.
void Link::limit_next_attempt(const Connection& stalled_connection) {
  next_segment_limit_ =
      std::min(next_segment_limit_.value_or(SIZE_MAX), stalled_connection.choose_next_segment_limit());
}

Socket Link::make_socket(const Endpoint& endpoint) {
  Socket socket(local_node_.io_context);
  const std::optional<size_t> segment_limit = std::exchange(next_segment_limit_, std::nullopt);
  if (!segment_limit) return socket;
  boost::system::error_code error;  // Connecting opens the socket if this fails, and reports its own error.
  if (!socket.open(endpoint.protocol(), error)) limit_segment_size(socket.native_handle(), *segment_limit);
  return socket;
}

void Link::send_hello(Connection& connection) const {
  connection.send(encode(Hello{.versions = local_node_.versions,
                               .cluster_name = local_node_.cluster_name,
                               .sender_name = local_node_.config.name,
                               .receiver_name = peer_name_,
                               .channel = channel_,
                               .sender_address = local_node_.config.peer_address,
                               .receiver_address = peer_address_}));
}

void Link::adopt_connection(ConnectionHandle connection, const Semantics& peer_semantics) {
  publish_library_differences(describe_differences(peer_semantics, local_node_.versions.semantics));
  established_ = std::move(connection);
  attempts_.clear();
  if (channel_ != Channel::kSnapshot) established_->open_redundant_path(local_node_.datagram_socket);
  established_->probe_segment_size();
  connection_count_.Increment();
  if (channel_ == Channel::kControl || is_tool_address(peer_address_))
    spdlog::info("{}", describe_event("connected"));
  local_node_.handlers.on_connected(peer_id_, channel_);
}

bool Link::admit_message(size_t message_bytes) {
  if (!established_) return false;
  const size_t queued_bytes = established_->get_queued_bytes();
  if (message_bytes > limits::kMaxPeerMessageBytes ||
      queued_bytes + message_bytes > limits::kMaxPeerQueueBytes) {
    logger_.log_warning(describe_event(fmt::format(
        "closed, since a message of {} bytes behind {} queued bytes exceeds the limits of {} and {}",
        message_bytes, queued_bytes, limits::kMaxPeerMessageBytes, limits::kMaxPeerQueueBytes)));
    established_ = ConnectionHandle();
    publish_library_differences("");
    return false;
  }
  sent_bytes_.Increment(static_cast<double>(message_bytes));
  return true;
}

std::string Link::describe_event(std::string_view event) const {
  return fmt::format("{} channel to {}: {}", kChannelNames[static_cast<size_t>(channel_)], peer_name_, event);
}

}  // namespace quorate::transport
