#include "http/server.h"

#include <absl/cleanup/cleanup.h>

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/redirect_error.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>
#include <map>

#include "base/limits.h"
#include "base/loopback.h"
#include "base/thread.h"
#include "http/page.h"
#include "http/status_json.h"

namespace quorate::http {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;
using beast::http::field;
using beast::http::status;
using beast::http::verb;
using Request = beast::http::request<beast::http::empty_body>;
using Reply = beast::http::response<beast::http::string_body>;

constexpr std::chrono::milliseconds kAcceptRetryDelay{100};
// Bounds the requests to other nodes, however many pages are open.
constexpr std::chrono::milliseconds kClusterCacheLifetime{200};
constexpr const char* kContentSecurityPolicy =
    "default-src 'none'; script-src 'unsafe-inline'; style-src 'unsafe-inline'; img-src data:; connect-src "
    "'self'";

Reply make_reply(status code, std::string body, const char* content_type = "text/plain; charset=utf-8") {
  Reply reply(code, 11, std::move(body));
  reply.set(field::content_type, content_type);
  reply.set(field::cache_control, "no-store");
  reply.set("Content-Security-Policy", kContentSecurityPolicy);
  reply.set("X-Content-Type-Options", "nosniff");
  reply.prepare_payload();
  return reply;
}

Reply make_malformed_reply(const beast::error_code& error) {
  const status code = error == beast::http::error::header_limit ? status::request_header_fields_too_large
                                                                : status::bad_request;
  Reply reply = make_reply(code, fmt::format("malformed request: {}\n", error.message()));
  reply.keep_alive(false);
  return reply;
}

Reply make_unauthorized_reply() {
  Reply reply = make_reply(status::unauthorized,
                           "this path needs the token of monitoring.token, as a bearer token or as the "
                           "password of any user; `quorate issue-keys` writes that file\n");
  reply.set(field::www_authenticate, R"(Basic realm="Quorate: enter monitoring.token as the password")");
  return reply;
}

// A reverse proxy on this machine connects from loopback for a client that may be anywhere.
bool is_local_request(const Request& request, const asio::ip::address& client_address) {
  return is_loopback(client_address) && request.count("Forwarded") == 0 &&
         request.count("X-Forwarded-For") == 0;
}

tcp::acceptor open_acceptor(asio::io_context& io_context, const Address& address) {
  try {
    const auto endpoints = tcp::resolver(io_context).resolve(address.host, std::to_string(address.port));
    return {io_context, endpoints.begin()->endpoint()};
  } catch (const boost::system::system_error& error) {
    throw std::runtime_error(
        fmt::format("cannot listen on http_address {}: {}", format_address(address), error.code().message()));
  }
}

}  // namespace

class Server::Listener {
 public:
  Listener(const Address& address, AccessPolicy policy, Endpoints endpoints)
      : policy_(std::move(policy)),
        endpoints_(std::move(endpoints)),
        acceptor_(open_acceptor(io_context_, address)),
        port_(acceptor_.local_endpoint().port()) {
    asio::co_spawn(io_context_, accept_connections(), asio::detached);
    thread_ = start_thread("http", [this] { io_context_.run(); });
  }

  ~Listener() { io_context_.stop(); }

  uint16_t get_port() const { return port_; }

 private:
  asio::awaitable<void> accept_connections() {
    for (uint64_t connection_number = 0;; ++connection_number) {
      beast::error_code error;
      tcp::socket socket = co_await acceptor_.async_accept(asio::redirect_error(asio::use_awaitable, error));
      if (error) {  // Usually a lack of file descriptors.
        asio::steady_timer timer(io_context_, kAcceptRetryDelay);
        co_await timer.async_wait(asio::use_awaitable);
        continue;
      }
      asio::co_spawn(io_context_, serve_connection(std::move(socket), connection_number), asio::detached);
    }
  }

  // Ends with an exception when the socket fails.
  asio::awaitable<void> serve_connection(tcp::socket socket, uint64_t connection_number) {
    // Closing the oldest connection, not the newest, keeps idle clients from blocking health checks.
    if (connections_.size() >= limits::kMaxHttpConnections) {
      connections_.extract(connections_.begin()).mapped()->close();
    }
    const asio::ip::address client_address = socket.remote_endpoint().address();
    beast::tcp_stream stream(std::move(socket));
    connections_[connection_number] = &stream;
    const absl::Cleanup unregister = [&] { connections_.erase(connection_number); };

    beast::flat_buffer buffer;
    for (bool keep_alive = true; keep_alive;) {
      beast::http::request_parser<beast::http::empty_body> parser;
      parser.header_limit(limits::kMaxHttpHeaderBytes);
      stream.expires_after(limits::kHttpRequestTimeout);
      beast::error_code error;
      co_await beast::http::async_read(stream, buffer, parser,
                                       asio::redirect_error(asio::use_awaitable, error));
      if (error && !parser.got_some()) co_return;

      Reply reply;
      if (error) {
        reply = make_malformed_reply(error);
      } else {
        reply = co_await answer_request(parser.get(), client_address);
      }
      keep_alive = reply.keep_alive();
      co_await beast::http::async_write(stream, reply, asio::use_awaitable);
    }
  }

  asio::awaitable<Reply> answer_request(const Request& request, asio::ip::address client_address) {
    const bool is_authorized =
        policy_.is_authorized(is_local_request(request, client_address), request[field::authorization]);
    Reply reply = co_await route_request(request, is_authorized);
    reply.version(request.version());
    reply.keep_alive(request.keep_alive());
    if (request.method() == verb::head) reply.body().clear();
    co_return reply;
  }

  asio::awaitable<Reply> route_request(const Request& request, bool is_authorized) {
    if (request.method() != verb::get && request.method() != verb::head) {
      Reply reply = make_reply(status::method_not_allowed, "only GET and HEAD are supported\n");
      reply.set(field::allow, "GET, HEAD");
      co_return reply;
    }
    const std::string_view path = request.target().substr(0, request.target().find('?'));
    if (path == "/status" || path == "/health") co_return report_status(path, is_authorized);
    if (!is_authorized) co_return make_unauthorized_reply();
    if (path != "/cluster") co_return answer_locally(path);
    std::string body = co_await asio::co_spawn(cluster_thread_, get_cluster_json(), asio::use_awaitable);
    co_return make_reply(status::ok, std::move(body), "application/json");
  }

  Reply report_status(std::string_view path, bool is_authorized) const {
    node::Status node_status = endpoints_.get_status();
    if (!is_authorized) node_status = make_anonymous_status(node_status);
    if (path == "/status") return make_reply(status::ok, format_status(node_status), "application/json");
    if (node_status.can_serve) return make_reply(status::ok, "ok\n");
    return make_reply(status::service_unavailable,
                      node_status.alarm.value_or("this node cannot serve") + "\n");
  }

  Reply answer_locally(std::string_view path) const {
    if (path == "/") return make_reply(status::ok, std::string(kStatusPage), "text/html; charset=utf-8");
    if (path == "/metrics") {
      return make_reply(status::ok, endpoints_.serialize_metrics(),
                        "text/plain; version=0.0.4; charset=utf-8");
    }
    return make_reply(status::not_found, "unknown path; try /, /status, /health or /metrics\n");
  }

  // Runs on `cluster_thread_`.
  asio::awaitable<std::string> get_cluster_json() {
    if (Clock::now() >= cluster_json_expires_at_) {
      cluster_json_ = endpoints_.describe_cluster();
      cluster_json_expires_at_ = Clock::now() + kClusterCacheLifetime;
    }
    co_return cluster_json_;
  }

  const AccessPolicy policy_;
  const Endpoints endpoints_;
  std::string cluster_json_;
  TimePoint cluster_json_expires_at_;
  std::map<uint64_t, beast::tcp_stream*> connections_;  // Must outlive the coroutines in io_context_.
  asio::io_context io_context_{1};
  asio::thread_pool cluster_thread_{1};
  tcp::acceptor acceptor_;
  uint16_t port_;
  std::jthread thread_;
};

Server::Server(const NodeConfig& config, AccessPolicy policy, Endpoints endpoints)
    : listener_(std::make_unique<Listener>(config.http_address, std::move(policy), std::move(endpoints))) {}

Server::~Server() = default;

uint16_t Server::get_port() const {
  return listener_->get_port();
}

}  // namespace quorate::http
