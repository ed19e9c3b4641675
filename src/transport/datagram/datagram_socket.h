#pragma once

#include <absl/container/flat_hash_map.h>

#include <boost/asio/ip/udp.hpp>
#include <functional>

#include "transport/datagram/datagram_codec.h"

namespace quorate::transport {

// The UDP socket on a node's peer address, which all its connections share.
class DatagramSocket : public std::enable_shared_from_this<DatagramSocket> {
 public:
  using Endpoint = boost::asio::ip::udp::endpoint;
  // Called as a copy, so it may remove itself.
  using Receiver = std::function<void(const Datagram&)>;

  // Throws boost::system::system_error.
  DatagramSocket(boost::asio::io_context& io_context, const Endpoint& local_endpoint);

  void start_receiving();
  void close();
  // Datagrams of other streams are dropped unanswered.
  void add_receiver(uint64_t stream_id, Receiver receiver) { receivers_[stream_id] = std::move(receiver); }
  void remove_receiver(uint64_t stream_id) { receivers_.erase(stream_id); }

  // Drops those that the kernel does not take at once. Takes at most kMaxShardCount.
  void send_datagrams(Endpoint destination, std::span<const Datagram> datagrams);

 private:
  static constexpr size_t kReceiveBatchSize = 64;

  void receive_datagrams();

  boost::asio::ip::udp::socket socket_;
  absl::flat_hash_map<uint64_t, Receiver> receivers_;
  std::array<std::array<char, kMaxDatagramBytes>, kReceiveBatchSize> buffers_{};
};

}  // namespace quorate::transport
