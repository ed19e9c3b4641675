#include "tools/bench/server_connection.h"

#include <netinet/tcp.h>
#include <openssl/err.h>
#include <poll.h>

#include <boost/asio/generic/stream_protocol.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/local/stream_protocol.hpp>
#include <boost/endian/conversion.hpp>

#include "base/check.h"
#include "pgwire/protocol/message_stream.h"
#include "tools/bench/sql_result.h"

namespace quorate::bench {
namespace {

namespace asio = boost::asio;
using pgwire::kMessageHeaderBytes;
using Endpoint = asio::generic::stream_protocol::endpoint;

constexpr std::string_view kTlsRequest{"\0\0\0\x08\x04\xd2\x16\x2f", 8};
// At least a TLS record, so that OpenSSL holds back no input that epoll would not report.
constexpr size_t kReadBytes = 64 * kKiB;

[[noreturn]] void throw_socket_error(int error_number) {
  throw SqlError("", std::generic_category().message(error_number));
}

Endpoint resolve_address(const Address& address) {
  try {
    if (address.host.starts_with('/')) {
      return asio::local::stream_protocol::endpoint(
          fmt::format("{}/.s.PGSQL.{}", address.host, address.port));
    }
    asio::io_context context;
    return asio::ip::tcp::resolver(context).resolve(address.host, std::to_string(address.port))->endpoint();
  } catch (const boost::system::system_error& error) {
    throw SqlError("", fmt::format("{}: {}", address.host, error.code().message()));
  }
}

// X25519 comes first, as in OpenSSL's default. If a host's configuration puts P-384 first, a login costs
// each side several times as much, and the result would depend on the host. See journal/login.md.
SSL_CTX* make_tls_context() {
  SSL_CTX* const context = SSL_CTX_new(TLS_client_method());
  QUORATE_CHECK(context != nullptr && SSL_CTX_set1_groups_list(context, "X25519:P-256:P-521:P-384") == 1);
  SSL_CTX_set_mode(context, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER |
                                SSL_MODE_RELEASE_BUFFERS);
  return context;
}

}  // namespace

ServerConnection::ServerConnection(const Address& address, TimePoint deadline) {
  const Endpoint endpoint = resolve_address(address);
  const int descriptor = socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (descriptor < 0) throw_socket_error(errno);
  socket_ = {descriptor, "socket"};
  const int enabled = 1;
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));  // Fails on a Unix socket.
  if (connect(descriptor, endpoint.data(), endpoint.size()) < 0 && errno != EINPROGRESS) {
    throw_socket_error(errno);
  }
  wait_for_socket(POLLOUT, deadline);  // The first write reports a refused connection.
}

bool ServerConnection::negotiate_tls(TimePoint deadline) {
  output_ = kTlsRequest;
  flush_output();
  wait_for_socket(POLLIN, deadline);
  char answer = 0;
  check_transfer(recv(get_socket(), &answer, 1, 0));
  if (answer != 'S') return false;

  static SSL_CTX* const context = make_tls_context();
  tls_.reset(SSL_new(context));
  SSL_set_fd(tls_.get(), get_socket());
  while (check_transfer(SSL_connect(tls_.get())) == 0) {
    wait_for_socket(SSL_want_write(tls_.get()) ? POLLOUT : POLLIN, deadline);
  }
  return true;
}

size_t ServerConnection::check_transfer(ssize_t result) const {
  if (result > 0) return result;
  if (tls_) {
    const int error = SSL_get_error(tls_.get(), static_cast<int>(result));
    if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return 0;
    ERR_clear_error();
    throw SqlError("", "the TLS connection has failed or been closed");
  }
  if (result == 0) throw SqlError("", "the server has closed the connection");
  if (errno != EAGAIN) throw_socket_error(errno);
  return 0;
}

bool ServerConnection::flush_output() {
  std::string_view unsent = output_;
  while (!unsent.empty()) {
    const size_t byte_count =
        check_transfer(tls_ ? SSL_write(tls_.get(), unsent.data(), static_cast<int>(unsent.size()))
                            : send(get_socket(), unsent.data(), unsent.size(), MSG_NOSIGNAL));
    if (byte_count == 0) break;
    unsent.remove_prefix(byte_count);
  }
  output_.erase(0, output_.size() - unsent.size());
  return output_.empty();
}

void ServerConnection::receive_input() {
  input_.erase(0, std::exchange(input_offset_, 0));
  thread_local std::vector<char> buffer(kReadBytes);
  input_.append(buffer.data(), check_transfer(tls_ ? SSL_read(tls_.get(), buffer.data(), kReadBytes)
                                                   : recv(get_socket(), buffer.data(), kReadBytes, 0)));
}

std::optional<ServerMessage> ServerConnection::take_message() {
  const std::string_view input = std::string_view(input_).substr(input_offset_);
  if (input.size() < kMessageHeaderBytes) return std::nullopt;
  const size_t size = size_t{1} + boost::endian::load_big_u32(reinterpret_cast<const uint8_t*>(&input[1]));
  if (size < kMessageHeaderBytes) throw SqlError("", fmt::format("invalid message length {}", size - 1));
  if (input.size() < size) return std::nullopt;
  input_offset_ += size;
  return ServerMessage{static_cast<ReplyType>(input[0]),
                       input.substr(kMessageHeaderBytes, size - kMessageHeaderBytes)};
}

ServerMessage ServerConnection::wait_for_message(TimePoint deadline) {
  while (true) {
    if (const std::optional<ServerMessage> message = take_message()) return *message;
    wait_for_socket(flush_output() ? POLLIN : POLLIN | POLLOUT, deadline);
    receive_input();
  }
}

void ServerConnection::wait_for_socket(int events, TimePoint deadline) const {
  pollfd request{.fd = get_socket(), .events = static_cast<int16_t>(events)};
  const int64_t timeout_ms = (deadline - Clock::now()) / std::chrono::milliseconds(1);
  if (poll(&request, 1, static_cast<int>(std::max<int64_t>(timeout_ms, 0))) == 0) {
    throw SqlError("", "the server has not answered in time");
  }
}

}  // namespace quorate::bench
