#pragma once

#include <boost/asio/ip/tcp.hpp>

#include "pgwire/server/connection.h"
#include "pgwire/server/event_loop.h"

namespace quorate::pgwire {

using TcpSocket = boost::asio::ip::tcp::socket;

// What all logins share. The callbacks are thread-safe.
struct LoginResources {
  node::Database& database;
  std::string database_name;
  std::shared_ptr<const Credentials> credentials;
  std::optional<boost::asio::ssl::context> tls_context;
  bool allow_plaintext_clients = false;
  ConnectionCount login_count{"login"};
  ConnectionCount session_count{"session"};
  std::atomic<node::ConnectionId> last_connection_id = 0;
  std::function<void(AdmittedClient)> on_login;
  // Calls its second argument, on any thread, once the session has handled the request.
  std::function<void(CancelKey, Callback<>)> on_cancel_request;
};

// Negotiates TLS, reads the startup packet and authenticates the client, within limits::kLoginTimeout.
// Call it on the thread of `loop`, whose io_context is that of `socket`.
void start_login(LoginResources& resources, EventLoop& loop, TcpSocket socket);

}  // namespace quorate::pgwire
