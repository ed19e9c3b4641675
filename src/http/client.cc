#include "http/client.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/connect.hpp>
#include <boost/asio/detached.hpp>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <boost/beast/core.hpp>
#include <boost/beast/http.hpp>

#include "http/status_json.h"

namespace quorate::http {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;
using asio::ip::tcp;

// Ends with an exception, leaving `result` empty, on any network error.
asio::awaitable<void> send_request(const Address& address, const std::string& path, const std::string& token,
                                   std::optional<Response>& result) {
  const auto executor = co_await asio::this_coro::executor;
  const auto endpoints = tcp::resolver(executor).resolve(address.host, std::to_string(address.port));
  tcp::socket socket(executor);
  co_await asio::async_connect(socket, endpoints, asio::use_awaitable);

  beast::http::request<beast::http::empty_body> request(beast::http::verb::get, path, 11);
  request.set(beast::http::field::host, format_address(address));
  if (!token.empty()) request.set(beast::http::field::authorization, "Bearer " + token);
  request.keep_alive(false);
  co_await beast::http::async_write(socket, request, asio::use_awaitable);

  beast::flat_buffer buffer;
  beast::http::response<beast::http::string_body> response;
  co_await beast::http::async_read(socket, buffer, response, asio::use_awaitable);
  result = Response{response.result_int(), std::move(response.body())};
}

}  // namespace

std::optional<Response> fetch(const Address& address, const std::string& path,
                              std::chrono::milliseconds timeout, const std::string& token) {
  std::optional<Response> result;
  asio::io_context io_context(1);
  asio::co_spawn(io_context, send_request(address, path, token, result), asio::detached);
  io_context.run_for(timeout);
  return result;
}

std::optional<node::Status> fetch_status(const Address& address, std::chrono::milliseconds timeout,
                                         const std::string& token) {
  const std::optional<Response> response = fetch(address, "/status", timeout, token);
  if (!response || response->status_code != 200) return std::nullopt;
  return parse_status(response->body);
}

}  // namespace quorate::http
