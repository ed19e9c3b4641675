#include "http/server.h"

#include <gmock/gmock.h>

#include <atomic>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>
#include <future>
#include <latch>
#include <random>

#include "base/limits.h"
#include "base/metrics.h"
#include "http/client.h"
#include "http/status_json.h"

namespace quorate::http {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

constexpr std::chrono::seconds kTimeout{30};

node::Status make_status(bool can_serve) {
  return {.name = "a1",
          .site = "a \"quoted\"",
          .role = "follower",
          .term = {3},
          .master = "b1",
          .commit_index = {UINT64_MAX},
          .pending_job_count = 5,
          .can_serve = can_serve,
          .members = {{.name = "b1", .site = "b", .round_trip_ms = 10.5}}};
}

class HttpServerTest : public testing::Test {
 protected:
  Address get_address() const { return {"127.0.0.1", server_.get_port()}; }
  Response fetch_path(const std::string& path) const { return fetch(get_address(), path, kTimeout).value(); }

  tcp::socket connect_socket() {
    tcp::socket socket(io_context_);
    socket.connect({asio::ip::address_v4::loopback(), server_.get_port()});
    return socket;
  }

  // Returns everything that the server sends before it closes the connection.
  std::string send_bytes(const std::string& request) {
    tcp::socket socket = connect_socket();
    boost::system::error_code ignored;
    asio::write(socket, asio::buffer(request), ignored);
    std::ignore = socket.shutdown(tcp::socket::shutdown_send, ignored);
    std::string reply;
    asio::read(socket, asio::dynamic_buffer(reply), ignored);
    return reply;
  }

  std::function<std::string()> describe_cluster;
  std::atomic<bool> can_serve = true;

 private:
  asio::io_context io_context_;
  Server server_{{.http_address = {"127.0.0.1", 0}},
                 AccessPolicy({.secret = "secret"}),
                 {[this] { return make_status(can_serve); }, metrics::serialize_all,
                  [this] { return describe_cluster(); }}};
};

TEST_F(HttpServerTest, StatusSurvivesARoundTrip) {
  EXPECT_THAT(fetch_path("/status?x=1").body,
              HasSubstr(R"("term":3,"master":"b1","commit_index":18446744073709551615)"));
  EXPECT_EQ(format_status(fetch_status(get_address(), kTimeout).value()), format_status(make_status(true)));
  EXPECT_THAT(format_status({}), HasSubstr(R"("master":null)"));
  EXPECT_FALSE(parse_status(R"({"name":1})"));
}

TEST_F(HttpServerTest, HealthFollowsTheStatus) {
  EXPECT_EQ(fetch_path("/health").status_code, 200);
  can_serve = false;
  EXPECT_EQ(fetch_path("/health").status_code, 503);
}

TEST_F(HttpServerTest, BlockedClusterRequestDoesNotDelayHealthChecks) {
  std::latch has_started(1);
  std::latch may_finish(1);
  describe_cluster = [&] {
    has_started.count_down();
    may_finish.wait();
    return "{}";
  };
  std::future<Response> cluster = std::async(std::launch::async, [&] { return fetch_path("/cluster"); });
  has_started.wait();
  EXPECT_THAT(fetch_path("/").body, StartsWith("<!DOCTYPE html>"));
  EXPECT_EQ(fetch_path("/health").status_code, can_serve ? 200 : 503);
  may_finish.count_down();
  EXPECT_EQ(cluster.get().body, "{}");
}

TEST_F(HttpServerTest, ServesMetrics) {
  metrics::get_gauge("quorate_test_gauge", "A test gauge").Set(7);
  EXPECT_THAT(fetch_path("/metrics").body, HasSubstr("quorate_test_gauge 7"));
}

TEST_F(HttpServerTest, AnswersPipelinedRequestsAndOmitsTheBodyForHead) {
  const std::string reply = send_bytes("GET /health HTTP/1.1\r\n\r\nHEAD /health HTTP/1.1\r\n\r\n");
  EXPECT_THAT(reply, HasSubstr("ok\nHTTP/1.1 200"));
  EXPECT_THAT(reply, EndsWith("Content-Length: 3\r\n\r\n"));
}

TEST_F(HttpServerTest, RefusesBadRequests) {
  EXPECT_EQ(fetch_path("/missing").status_code, 404);
  EXPECT_THAT(send_bytes("DELETE /status HTTP/1.1\r\n\r\n"), StartsWith("HTTP/1.1 405"));
  EXPECT_THAT(send_bytes("\x01\x02\x03\r\n\r\n"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(send_bytes("GET /status HTTP/1.1\r\nContent-Length: 2\r\n\r\nxx"), StartsWith("HTTP/1.1 400"));
  EXPECT_THAT(send_bytes("GET /" + std::string(limits::kMaxHttpHeaderBytes, 'x')),
              StartsWith("HTTP/1.1 431"));
}

TEST_F(HttpServerTest, SurvivesMutatedRequests) {
  std::mt19937 random(1);
  for (int round = 0; round < 500; ++round) {
    std::string request = "GET /status HTTP/1.1\r\nHost: x\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n";
    request[random() % request.size()] = static_cast<char>(random());
    EXPECT_THAT(send_bytes(request), StartsWith("HTTP/1."));
  }
}

TEST_F(HttpServerTest, IdleConnectionsDoNotBlockHealthChecks) {
  std::vector<tcp::socket> idle_sockets;
  idle_sockets.reserve(limits::kMaxHttpConnections);
  while (idle_sockets.size() < limits::kMaxHttpConnections) idle_sockets.push_back(connect_socket());
  EXPECT_EQ(fetch_path("/health").status_code, 200);
  char byte = 0;
  EXPECT_THROW(idle_sockets.front().receive(asio::buffer(&byte, 1)), boost::system::system_error);
}

TEST_F(HttpServerTest, ReportsAPortInUse) {
  EXPECT_THAT([&] { Server({.http_address = get_address()}, AccessPolicy({}), {}); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("cannot listen on http_address")));
}

TEST(HttpClientTest, TimesOutWhenTheServerDoesNotAnswer) {
  asio::io_context io_context;
  const tcp::acceptor acceptor(io_context, {asio::ip::address_v4::loopback(), 0});
  EXPECT_FALSE(fetch_status({"127.0.0.1", acceptor.local_endpoint().port()}, std::chrono::milliseconds(50)));
}

}  // namespace
}  // namespace quorate::http
