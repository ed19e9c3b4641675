#pragma once

#include <boost/asio/ssl/context.hpp>
#include <optional>
#include <span>
#include <utility>  // Boost 1.81's Asio omits it.

#include "base/cluster_config.h"

namespace quorate::pgwire {

// Throws ConfigError if the certificate or the key is unusable.
boost::asio::ssl::context make_tls_context(const ClusterConfig& cluster);

// Transfers on a socket, with or without TLS. It calls OpenSSL directly, because Asio's TLS stream keeps
// about 70 KiB of buffers for every idle connection. Not thread-safe.
class ClientSocket {
 public:
  enum class HandshakeStatus { kDone, kNeedsRead, kNeedsWrite, kFailed };

  // The caller owns `descriptor`, and makes it non-blocking.
  explicit ClientSocket(int descriptor) : descriptor_(descriptor) {}

  void start_tls(boost::asio::ssl::context& context);
  HandshakeStatus continue_handshake();
  bool has_tls() const { return tls_ != nullptr; }
  // The tls-server-end-point data of RFC 5929, or empty if there is none.
  std::string get_channel_binding() const;

  // Each returns the byte count, which is 0 if the call would block, or nullopt if the connection has ended.
  std::optional<size_t> read_some(std::span<char> buffer);
  std::optional<size_t> write_some(std::string_view bytes);

  // Whether read_some may return bytes although the socket is not readable.
  bool has_buffered_input() const { return has_buffered_input_; }

  // Tells the client that nothing more will be sent.
  void finish_sending();

 private:
  std::optional<size_t> check_tls_transfer(int result, size_t byte_count) const;

  int descriptor_;
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_{nullptr, SSL_free};
  bool has_buffered_input_ = false;
};

}  // namespace quorate::pgwire
