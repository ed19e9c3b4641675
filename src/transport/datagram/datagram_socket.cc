#include "transport/datagram/datagram_socket.h"

#include <sys/socket.h>

namespace quorate::transport {
namespace {

using boost::asio::ip::udp;

// Holds the datagrams of a pause of the thread. The kernel caps it at net.core.rmem_max and wmem_max.
constexpr int kSocketBufferBytes = 4 * kMiB;

}  // namespace

DatagramSocket::DatagramSocket(boost::asio::io_context& io_context, const Endpoint& local_endpoint)
    : socket_(io_context, local_endpoint) {
  socket_.set_option(udp::socket::receive_buffer_size(kSocketBufferBytes));
  socket_.set_option(udp::socket::send_buffer_size(kSocketBufferBytes));
}

void DatagramSocket::start_receiving() {
  socket_.async_wait(udp::socket::wait_read, [self = shared_from_this()](const boost::system::error_code&) {
    if (!self->socket_.is_open()) return;
    self->receive_datagrams();
    self->start_receiving();
  });
}

void DatagramSocket::close() {
  boost::system::error_code error;
  std::ignore = socket_.close(error);
}

void DatagramSocket::send_datagrams(Endpoint destination, std::span<const Datagram> datagrams) {
  std::array<std::array<iovec, 2>, kMaxShardCount> parts{};
  std::array<mmsghdr, kMaxShardCount> messages{};
  for (size_t index = 0; index < datagrams.size(); ++index) {
    const auto& [header, shard] = datagrams[index];
    parts[index] = {{{const_cast<ShardHeader*>(&header), sizeof header},
                     {const_cast<char*>(shard.data()), shard.size()}}};
    messages[index].msg_hdr = {.msg_name = destination.data(),
                               .msg_namelen = static_cast<socklen_t>(destination.size()),
                               .msg_iov = parts[index].data(),
                               .msg_iovlen = parts[index].size()};
  }
  ::sendmmsg(socket_.native_handle(), messages.data(), datagrams.size(), MSG_DONTWAIT);
}

void DatagramSocket::receive_datagrams() {
  std::array<iovec, kReceiveBatchSize> parts{};
  std::array<mmsghdr, kReceiveBatchSize> messages{};
  for (size_t index = 0; index < kReceiveBatchSize; ++index) {
    parts[index] = {buffers_[index].data(), buffers_[index].size()};
    messages[index].msg_hdr = {.msg_iov = &parts[index], .msg_iovlen = 1};
  }
  const int count =
      ::recvmmsg(socket_.native_handle(), messages.data(), messages.size(), MSG_DONTWAIT, nullptr);
  for (int index = 0; index < count; ++index) {
    const std::optional<Datagram> datagram =
        parse_datagram({buffers_[index].data(), messages[index].msg_len});
    if (!datagram) continue;
    const auto entry = receivers_.find(datagram->header.stream_id.value());
    if (entry != receivers_.end()) Receiver(entry->second)(*datagram);
  }
}

}  // namespace quorate::transport
