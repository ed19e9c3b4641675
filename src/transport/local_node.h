#pragma once

#include <spdlog/spdlog.h>

#include <boost/asio/ssl/context.hpp>

#include "transport/datagram/datagram_socket.h"
#include "transport/transport.h"

namespace quorate::transport {

// The time from the start of a connection until both hellos have arrived.
constexpr auto kHandshakeTimeout = std::chrono::seconds(3);

// What all connections of one Transport share.
struct LocalNode {
  boost::asio::io_context& io_context;
  std::string cluster_name;
  NodeConfig config;
  FormatVersions versions;
  boost::asio::ssl::context tls_context;
  Handlers handlers;
  std::shared_ptr<DatagramSocket> datagram_socket;
};

// Logs at most one warning in 10 seconds, since connections are retried ten times a second.
class RateLimitedLogger {
 public:
  void log_warning(std::string_view message) {
    const TimePoint now = Clock::now();
    if (now < next_time_) return;
    next_time_ = now + std::chrono::seconds(10);
    spdlog::warn("{}", message);
  }

 private:
  TimePoint next_time_;
};

}  // namespace quorate::transport
