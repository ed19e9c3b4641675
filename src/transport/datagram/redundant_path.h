#pragma once

#include <openssl/ssl.h>

#include "transport/datagram/datagram_socket.h"
#include "transport/datagram/redundancy_policy.h"

namespace quorate::transport {

// Both directions of the datagram copy of one connection. It only ever saves time: if UDP is blocked,
// TCP delivers everything. journal/packet-loss.md has the measurements.
class RedundantPath {
 public:
  // Derives its keys from the completed handshake of `tls`. `receiver` gets the peer's datagrams.
  RedundantPath(std::shared_ptr<DatagramSocket> socket, SSL& tls, DatagramSocket::Receiver receiver);
  RedundantPath(const RedundantPath&) = delete;
  RedundantPath& operator=(const RedundantPath&) = delete;
  ~RedundantPath() { socket_->remove_receiver(incoming_secret_.stream_id.value()); }

  void add_sample(const TcpSample& sample, const DatagramSocket::Endpoint& destination, TimePoint now);
  // Sends the bytes at `offset` of the outgoing stream, if the samples call for that.
  void send_copy(uint64_t offset, std::string_view bytes);

  // As in DatagramDecoder.
  void add_datagram(const Datagram& datagram, uint64_t next_offset) {
    decoder_.add_datagram(datagram, next_offset);
  }
  std::string take_bytes(uint64_t next_offset);

 private:
  const std::shared_ptr<DatagramSocket> socket_;
  const StreamSecret incoming_secret_;
  DatagramSocket::Endpoint destination_;
  RedundancyPolicy policy_;
  DatagramEncoder encoder_;
  DatagramDecoder decoder_;
};

}  // namespace quorate::transport
