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
  Listener(const Address& address, Endpoints endpoints)
      : endpoints_(std::move(endpoints)),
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

  // Ends with an exception when a write fails.
  asio::awaitable<void> serve_connection(tcp::socket socket, uint64_t connection_number) {
    // Closing the oldest connection, not the newest, keeps idle clients from blocking health checks.
    if (connections_.size() >= limits::kMaxHttpConnections) {
      connections_.extract(connections_.begin()).mapped()->close();
    }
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
        reply = co_await answer_request(parser.get());
      }
      keep_alive = reply.keep_alive();
      co_await beast::http::async_write(stream, reply, asio::use_awaitable);
    }
  }

  asio::awaitable<Reply> answer_request(const Request& request) {
    Reply reply = co_await route_request(request);
    reply.version(request.version());
    reply.keep_alive(request.keep_alive());
    if (request.method() == verb::head) reply.body().clear();
    co_return reply;
  }

  asio::awaitable<Reply> route_request(const Request& request) {
    if (request.method() != verb::get && request.method() != verb::head) {
      Reply reply = make_reply(status::method_not_allowed, "only GET and HEAD are supported\n");
      reply.set(field::allow, "GET, HEAD");
      co_return reply;
    }
    const std::string_view path = request.target().substr(0, request.target().find('?'));
    if (path != "/cluster") co_return answer_locally(path);
    std::string body = co_await asio::co_spawn(cluster_thread_, get_cluster_json(), asio::use_awaitable);
    co_return make_reply(status::ok, std::move(body), "application/json");
  }

  Reply answer_locally(std::string_view path) const {
    if (path == "/") return make_reply(status::ok, std::string(kStatusPage), "text/html; charset=utf-8");
    if (path == "/status")
      return make_reply(status::ok, format_status(endpoints_.get_status()), "application/json");
    if (path == "/health") {
      const node::Status node_status = endpoints_.get_status();
      if (node_status.can_serve) return make_reply(status::ok, "ok\n");
      return make_reply(status::service_unavailable,
                        node_status.alarm.value_or("this node cannot serve") + "\n");
    }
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

Server::Server(const NodeConfig& config, Endpoints endpoints)
    : listener_(std::make_unique<Listener>(config.http_address, std::move(endpoints))) {}

Server::~Server() = default;

uint16_t Server::get_port() const {
  return listener_->get_port();
}

}  // namespace quorate::http
