#include "tools/dev/control_socket.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <boost/asio/local/stream_protocol.hpp>

namespace quorate::dev {
namespace {

using Endpoint = boost::asio::local::stream_protocol::endpoint;

// A request and its reply are one message each. The first byte of a reply is one of these.
constexpr char kSuccess = '+';
constexpr char kFailure = '-';
constexpr timeval kRequestTimeout = {.tv_sec = 1};

Endpoint make_endpoint(const std::string& instance) {
  return {'\0' + fmt::format("quorate-dev/{}/{}", geteuid(), instance)};
}

Descriptor open_socket() {
  return {socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), "socket"};
}

bool is_same_user(const Descriptor& connection) {
  ucred peer{};
  socklen_t size = sizeof(peer);
  return getsockopt(connection.get_number(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         peer.uid == geteuid();
}

// Returns an empty string if the connection closes or times out.
std::string receive_message(const Descriptor& connection) {
  const ssize_t size = recv(connection.get_number(), nullptr, 0, MSG_PEEK | MSG_TRUNC);
  if (size <= 0) return "";
  std::string message(size, '\0');
  recv(connection.get_number(), message.data(), message.size(), 0);
  return message;
}

// The peer notices a failure as a missing message.
void send_message(const Descriptor& connection, const std::string& message) {
  send(connection.get_number(), message.data(), message.size(), MSG_NOSIGNAL);
}

}  // namespace

ControlListener::ControlListener(const std::string& instance) : socket_(open_socket()) {
  const Endpoint endpoint = make_endpoint(instance);
  if (bind(socket_.get_number(), endpoint.data(), endpoint.size()) < 0) {
    throw std::runtime_error(fmt::format(
        "the local cluster {:?} is already running; pass --instance NAME --free-ports to start another",
        instance));
  }
  check_system_call(listen(socket_.get_number(), SOMAXCONN), "listen");
}

void ControlListener::serve_command(const std::function<std::string(const std::string&)>& run_command) const {
  const Descriptor connection(accept4(socket_.get_number(), nullptr, nullptr, SOCK_CLOEXEC), "accept");
  if (!is_same_user(connection)) return;
  setsockopt(connection.get_number(), SOL_SOCKET, SO_RCVTIMEO, &kRequestTimeout, sizeof(kRequestTimeout));
  try {
    send_message(connection, kSuccess + run_command(receive_message(connection)));
  } catch (const std::exception& error) {
    send_message(connection, kFailure + std::string(error.what()));
  }
}

std::string send_control_command(const std::string& instance, const std::string& line) {
  const Descriptor connection = open_socket();
  const Endpoint endpoint = make_endpoint(instance);
  if (connect(connection.get_number(), endpoint.data(), endpoint.size()) < 0 || !is_same_user(connection)) {
    throw std::runtime_error(
        fmt::format("the local cluster {:?} is not running; start it with `quorate dev`", instance));
  }
  send_message(connection, line);
  const std::string reply = receive_message(connection);
  if (reply.empty()) throw std::runtime_error("the local cluster exited before it replied");
  if (reply[0] == kFailure) throw std::runtime_error(reply.substr(1));
  return reply.substr(1);
}

}  // namespace quorate::dev
