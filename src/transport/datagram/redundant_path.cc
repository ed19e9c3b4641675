#include "transport/datagram/redundant_path.h"

#include "base/check.h"
#include "base/metrics.h"

namespace quorate::transport {
namespace {

// Datagrams are not paced, so a longer write would overflow a shallow queue.
constexpr size_t kMaxCopyBytes = 256 * kKiB;

// Uses the TLS exporter of RFC 8446, section 7.5.
StreamSecret export_secret(SSL& tls, bool is_outgoing) {
  const std::string_view label = (SSL_is_server(&tls) != 0) == is_outgoing
                                     ? "EXPORTER-quorate-datagram-1-acceptor"
                                     : "EXPORTER-quorate-datagram-1-dialer";
  StreamSecret secret{};
  QUORATE_CHECK(SSL_export_keying_material(&tls, reinterpret_cast<unsigned char*>(&secret), sizeof secret,
                                           label.data(), label.size(), nullptr, 0, 0) == 1);
  return secret;
}

}  // namespace

RedundantPath::RedundantPath(std::shared_ptr<DatagramSocket> socket, SSL& tls,
                             DatagramSocket::Receiver receiver)
    : socket_(std::move(socket)),
      incoming_secret_(export_secret(tls, /*is_outgoing=*/false)),
      encoder_(export_secret(tls, /*is_outgoing=*/true)),
      decoder_(incoming_secret_) {
  socket_->add_receiver(incoming_secret_.stream_id.value(), std::move(receiver));
}

void RedundantPath::add_sample(const TcpSample& sample, const DatagramSocket::Endpoint& destination,
                               TimePoint now) {
  destination_ = destination;
  policy_.add_sample(sample, now);
}

void RedundantPath::send_copy(uint64_t offset, std::string_view bytes) {
  static auto& sent_bytes =
      metrics::get_counter("quorate_peer_redundant_sent_bytes_total",
                           "Bytes also sent as datagrams, because a link loses packets");
  if (bytes.size() > kMaxCopyBytes || !policy_.admit_bytes(bytes.size())) return;
  sent_bytes.Increment(static_cast<double>(bytes.size()));
  encoder_.encode_bytes(offset, bytes, [this](std::span<const Datagram> datagrams) {
    socket_->send_datagrams(destination_, datagrams);
  });
}

std::string RedundantPath::take_bytes(uint64_t next_offset) {
  static auto& used_bytes = metrics::get_counter("quorate_peer_redundant_used_bytes_total",
                                                 "Bytes that arrived as datagrams before TCP delivered them");
  std::string bytes = decoder_.take_bytes(next_offset);
  if (!bytes.empty()) used_bytes.Increment(static_cast<double>(bytes.size()));
  return bytes;
}

}  // namespace quorate::transport
