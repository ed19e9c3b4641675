// Authenticated, encrypted message streams between nodes.
#pragma once

#include <boost/asio/io_context.hpp>
#include <functional>

#include "base/cluster_config.h"
#include "base/semantics.h"

namespace quorate::transport {

// Each channel is its own TCP connection, so that one never queues behind another.
enum class Channel : uint8_t { kControl, kReplication, kEscalation, kSnapshot };

// What two nodes must have in common to connect. It is part of the hello.
struct FormatVersions {
  std::string sqlite;  // Replicas re-execute each other's commands.
  // Batches and snapshots travel in their stored form.
  uint32_t log_payload = 0;
  uint32_t page_store = 0;
  uint32_t record_store = 0;
  // May differ, since machines update their libraries in turn, and digests detect a changed result.
  Semantics semantics;
};

// Never called from within a method of Transport.
struct Handlers {
  // `message` is valid during the call. A DecodeError from the handler closes the connection.
  std::function<void(NodeId peer, Channel channel, std::string_view message, Attachments attachments)>
      on_message;
  // A new connection can carry messages to `peer`. Earlier messages on that channel may have been lost,
  // in either direction, and none of them arrives after this call. Both ends get it.
  std::function<void(NodeId peer, Channel channel)> on_connected;
  // Optional. Called periodically while `peer` receives more of a large message, which so is not lost.
  // It must not call set_peers.
  std::function<void(NodeId peer, Channel channel)> on_transfer_progress;
};

// A tool, such as a backup, listens on no fixed port, is never dialed and uses only Channel::kSnapshot.
inline bool is_tool_address(const Address& peer_address) {
  return peer_address.port == 0;
}

// Whether `peer`, as a handler gets it, is a tool that has proved only the backup key. It may only read.
inline bool has_only_backup_key(NodeId peer) {
  return peer.value % 4 == 2;  // make_node_id returns odd values.
}

// Runs on the one thread of its io_context, as do all calls and handlers. It must be destroyed before
// the io_context, and not from within a handler.
class Transport {
 public:
  // Listens on the peer address of `self`, for TCP and UDP. Throws ConfigError if it cannot.
  Transport(boost::asio::io_context& io_context, const ClusterConfig& config, const NodeConfig& self,
            FormatVersions versions, Handlers handlers);
  ~Transport();

  // Keeps connections to these nodes, ignoring `self` among them. Also accepts any other node that
  // proves the cluster's secret, and any tool that proves the backup key.
  // If this node `is_voter`, its links to the other voters are kept ready for a failover.
  void set_peers(const std::vector<NodeConfig>& peers, bool is_voter = true);

  // Queues `message`, or drops it if the channel is down. Messages arrive in order. A connection whose
  // queue passes its byte limit is closed, as is one given more than limits::kMaxPeerMessageBytes.
  void send(NodeId peer, Channel channel, std::string_view message, Attachments attachments = {});
  // The same, but a large `message` is not copied, which would block the thread.
  void send(NodeId peer, Channel channel, SharedBytes message);

  // Whether a message on `channel` would leave at once, as far as is known.
  bool is_ready(NodeId peer, Channel channel) const;

 private:
  class Implementation;

  std::shared_ptr<Implementation> implementation_;
};

}  // namespace quorate::transport
