// One channel to one peer: its established connection, and the attempts to make a new one.
#pragma once

#include <vector>

#include "base/limits.h"
#include "base/metrics.h"
#include "transport/connection.h"
#include "transport/local_node.h"
#include "transport/peer_address.h"

namespace quorate::transport {

// Either end dials while it has no working connection. The dialer sends its hello first, and the
// acceptor's reply makes the connection replace any older one.
class Link final : private ConnectionObserver {
 public:
  Link(LocalNode& local_node, RateLimitedLogger& logger, NodeId peer_id, const NodeConfig& peer,
       Channel channel);
  ~Link();

  bool is_established() const { return static_cast<bool>(established_); }
  bool is_ready() const { return established_ && !established_->has_backlog(); }

  // Call periodically. Dials `address`, unless it is null, while the connection is missing or stalled.
  void maintain_connection(TimePoint now, PeerAddress* address);
  // Call after maintain_connection. Calls Handlers::on_transfer_progress if that is due.
  void report_transfer_progress() const;
  // Call after maintain_connection, if either end may become the master of the other.
  void prepare_for_failover();
  // Takes a connection whose hello has arrived from the peer.
  void accept_connection(ConnectionHandle connection, const Semantics& peer_semantics);

  template <typename... Arguments>
  void send(size_t message_bytes, Arguments... arguments) {
    if (!admit_message(message_bytes)) return;
    // A batch or a commit index must not wait while its sender wakes the log, the workers and the front end.
    if (channel_ == Channel::kReplication) return established_->send_now(std::move(arguments)...);
    established_->send(std::move(arguments)...);
  }

 private:
  void handle_authentication(Connection& connection) override;
  void handle_message(Connection& connection, std::string_view message, Attachments attachments) override;
  void handle_failure(Connection& connection, const std::string& reason, bool is_misconfigured) override;

  void start_attempt(TimePoint now, PeerAddress& address);
  void limit_next_attempt(const Connection& stalled_connection);
  Socket make_socket(const Endpoint& endpoint);
  void send_hello(Connection& connection) const;
  void adopt_connection(ConnectionHandle connection, const Semantics& peer_semantics);
  void publish_library_differences(std::string differences) const;
  bool admit_message(size_t message_bytes);
  void publish_queued_bytes(size_t byte_count);
  std::string describe_event(std::string_view event) const;

  LocalNode& local_node_;
  RateLimitedLogger& logger_;
  const std::string peer_name_;
  const Address peer_address_;
  const NodeId peer_id_;
  const Channel channel_;

  ConnectionHandle established_;
  std::vector<ConnectionHandle> attempts_;
  size_t attempt_count_ = 0;
  TimePoint next_dial_time_;
  bool was_stalled_ = false;
  std::optional<size_t> next_segment_limit_;  // For the next attempt only.

  prometheus::Counter& sent_bytes_;
  prometheus::Counter& received_bytes_;
  prometheus::Counter& connection_count_;
  prometheus::Gauge& queued_bytes_;
  size_t published_queued_bytes_ = 0;  // This link's share of `queued_bytes_`.
};

}  // namespace quorate::transport
