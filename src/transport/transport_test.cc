#include "transport/transport.h"

#include <gmock/gmock.h>

#include <boost/asio/ssl/stream.hpp>
#include <boost/asio/write.hpp>
#include <map>
#include <random>

#include "base/codec.h"
#include "base/limits.h"
#include "transport/connection.h"
#include "transport/hello.h"
#include "transport/tls_context.h"

namespace quorate::transport {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;
using boost::system::error_code;
using testing::ElementsAre;
using testing::IsEmpty;
using namespace std::chrono_literals;

const ClusterConfig kCluster{.name = "test", .secret = "correct secret"};

Endpoint get_endpoint(const NodeConfig& config) {
  return {asio::ip::address_v4::loopback(), config.peer_address.port};
}

// A transport that records what its handlers get.
struct TestNode {
  TestNode(asio::io_context& io_context, const NodeConfig& config, const ClusterConfig& cluster = kCluster)
      : id(make_node_id(config)),
        transport(io_context, cluster, config, /*versions=*/{},
                  {[this](NodeId, Channel channel, std::string_view message, Attachments) {
                     if (message == "malformed") throw DecodeError("malformed message");
                     messages[channel].emplace_back(message);
                   },
                   [this](NodeId, Channel channel) { ++connection_counts[channel]; }}) {}

  bool is_connected() const { return connection_counts.size() == kChannelNames.size(); }

  NodeId id;
  std::map<Channel, std::vector<std::string>> messages;
  std::map<Channel, int> connection_counts;
  Transport transport;
};

// A client that writes arbitrary bytes, and notices when the node closes the connection.
class RawClient {
 public:
  RawClient(asio::io_context& io_context, const NodeConfig& server, std::string_view secret = kCluster.secret)
      : tls_context_(make_tls_context({.name = kCluster.name, .secret = std::string(secret)})),
        stream_(io_context, tls_context_) {
    stream_.next_layer().connect(get_endpoint(server));
  }

  void write_plaintext(std::string_view bytes) {
    asio::write(stream_.next_layer(), asio::buffer(bytes));
    read_until_closed();
  }

  void write_encrypted(std::string bytes) {
    stream_.async_handshake(asio::ssl::stream_base::client,
                            [this, bytes = std::move(bytes)](error_code error) {
                              is_authenticated_ = !error;
                              asio::write(stream_, asio::buffer(bytes), error);
                              read_until_closed();
                            });
  }

  bool is_authenticated() const { return is_authenticated_; }
  bool is_closed() const { return is_closed_; }

 private:
  void read_until_closed() {
    stream_.next_layer().async_read_some(asio::buffer(buffer_), [this](error_code error, size_t) {
      if (error == asio::error::operation_aborted) return;
      is_closed_ = error.failed();
      if (!is_closed_) read_until_closed();
    });
  }

  asio::ssl::context tls_context_;
  asio::ssl::stream<tcp::socket> stream_;
  std::array<char, 1024> buffer_{};
  bool is_authenticated_ = false;
  bool is_closed_ = false;
};

std::string make_frame(std::string_view message) {
  SendQueue queue;
  queue.push_message(message);
  return std::string(queue.advance_chunk());
}

// A server context that has a self-signed certificate instead of the cluster's key.
asio::ssl::context make_certificate_context() {
  const std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)> key(
      EVP_PKEY_Q_keygen(nullptr, nullptr, "ED25519"), EVP_PKEY_free);
  const std::unique_ptr<X509, decltype(&X509_free)> certificate(X509_new(), X509_free);
  X509_gmtime_adj(X509_getm_notBefore(certificate.get()), 0);
  X509_gmtime_adj(X509_getm_notAfter(certificate.get()), 3600);
  X509_set_pubkey(certificate.get(), key.get());
  X509_sign(certificate.get(), key.get(), nullptr);
  asio::ssl::context context(asio::ssl::context::tlsv13);
  EXPECT_EQ(SSL_CTX_use_cert_and_key(context.native_handle(), certificate.get(), key.get(), nullptr, 1), 1);
  return context;
}

Hello make_hello() {
  return {.cluster_name = kCluster.name, .sender_name = "b", .receiver_name = "a"};
}

class TransportTest : public testing::Test {
 protected:
  // A bound socket that does not listen keeps the port from other processes, yet lets a node bind it.
  NodeConfig make_config(const std::string& name) {
    tcp::socket& reservation = port_reservations_.emplace_back(io_context_, tcp::v4());
    reservation.set_option(tcp::socket::reuse_address(true));
    reservation.bind({asio::ip::address_v4::loopback(), 0});
    return {.name = name, .peer_address = {"127.0.0.1", reservation.local_endpoint().port()}};
  }

  bool run_until(const std::function<bool()>& condition) {
    const TimePoint deadline = Clock::now() + 30s;
    while (!condition() && Clock::now() < deadline) io_context_.run_one_for(10ms);
    return condition();
  }

  void connect(TestNode& a, TestNode& b) {
    a.transport.set_peers({config_a_, config_b_});
    ASSERT_TRUE(run_until([&] { return a.is_connected() && b.is_connected(); }));
  }

  asio::io_context io_context_;
  std::vector<tcp::socket> port_reservations_;
  NodeConfig config_a_ = make_config("a");
  NodeConfig config_b_ = make_config("b");
};

TEST_F(TransportTest, DeliversMessagesOfAllSizesInOrderInBothDirections) {
  TestNode a(io_context_, config_a_);
  TestNode b(io_context_, config_b_);
  connect(a, b);  // b accepts a without having it as a peer.
  std::mt19937_64 random(1);
  std::vector<std::string> expected;
  for (int count = 0; count < 300; ++count) {
    const size_t size = count == 100 ? 20 * kMiB : random() % (size_t{1} << random() % 19);
    expected.emplace_back(size, static_cast<char>(count));
    a.transport.send(b.id, Channel::kReplication, expected.back());
    b.transport.send(a.id, Channel::kReplication, std::make_shared<const std::string>(expected.back()));
    if (count % 7 == 0) io_context_.poll_one();
  }
  for (TestNode* node : {&a, &b}) {
    ASSERT_TRUE(run_until([&] { return node->messages[Channel::kReplication].size() == expected.size(); }));
    EXPECT_TRUE(node->messages[Channel::kReplication] == expected);
  }
}

TEST_F(TransportTest, RenewsTheTlsKeysOfBothDirections) {
  static constexpr size_t kRoundTripCount = 2 * Connection::kRecordsPerKey + 10;
  struct EchoObserver final : ConnectionObserver {
    void handle_message(Connection& connection, std::string_view message,
                        Attachments /*attachments*/) override {
      EXPECT_EQ(message, "echo");
      if (++message_count < 2 * kRoundTripCount) connection.send(message);
    }
    void handle_failure(Connection&, const std::string& reason, bool) override { ADD_FAILURE() << reason; }

    size_t message_count = 0;
  } observer;
  int update_count = 0;
  asio::ssl::context context = make_tls_context(kCluster);
  SSL_CTX_set_msg_callback_arg(context.native_handle(), &update_count);
  SSL_CTX_set_msg_callback(context.native_handle(),
                           [](int is_sent, int, int type, const void* message, size_t, SSL*, void* count) {
                             if (is_sent == 0 && type == SSL3_RT_HANDSHAKE &&
                                 *static_cast<const uint8_t*>(message) == SSL3_MT_KEY_UPDATE)
                               ++*static_cast<int*>(count);
                           });
  const Endpoint endpoint = get_endpoint(config_a_);
  tcp::acceptor acceptor(io_context_, endpoint);
  const ConnectionHandle client(
      std::make_shared<Connection>(Socket(io_context_), endpoint, context, observer));
  client->start_as_client();
  const ConnectionHandle server(
      std::make_shared<Connection>(acceptor.accept(io_context_), endpoint, context, observer));
  server->start_as_server();
  ASSERT_TRUE(run_until([&] { return client->is_authenticated(); }));
  client->send(std::string_view("echo"));
  ASSERT_TRUE(run_until([&] { return observer.message_count == 2 * kRoundTripCount; }));
  EXPECT_EQ(update_count, 4);
}

TEST_F(TransportTest, KeepsItsConnectionWhenKeysAreRenewedBetweenLargeMessages) {
  TestNode a(io_context_, config_a_);
  TestNode b(io_context_, config_b_);
  connect(a, b);
  const auto message = std::make_shared<const std::string>(16 * kMiB, 'x');
  for (size_t sent_bytes = 0; sent_bytes <= Connection::kRecordsPerKey * SSL3_RT_MAX_PLAIN_LENGTH;
       sent_bytes += message->size()) {
    a.transport.send(b.id, Channel::kReplication, message);
    b.transport.send(a.id, Channel::kReplication, message);
    for (TestNode* node : {&a, &b}) {
      ASSERT_TRUE(run_until([&] { return !node->messages.empty(); }));
      ASSERT_TRUE(std::exchange(node->messages, {})[Channel::kReplication].front() == *message);
    }
  }
  EXPECT_EQ(a.connection_counts[Channel::kReplication], 1);
}

TEST_F(TransportTest, DoesNotQueueOneChannelBehindAnother) {
  TestNode a(io_context_, config_a_);
  TestNode b(io_context_, config_b_);
  connect(a, b);
  a.transport.send(b.id, Channel::kSnapshot, std::string(20 * kMiB, 'x'));
  a.transport.send(b.id, Channel::kControl, "heartbeat");
  ASSERT_TRUE(run_until([&] { return !b.messages.empty(); }));
  EXPECT_THAT(b.messages[Channel::kControl], ElementsAre("heartbeat"));
}

TEST_F(TransportTest, KeepsOneConnectionWhenBothEndsDialAtOnce) {
  TestNode a(io_context_, config_a_);
  TestNode b(io_context_, config_b_);
  b.transport.set_peers({config_a_});
  connect(a, b);
  io_context_.run_for(300ms);
  const auto connection_counts = a.connection_counts;
  a.transport.send(b.id, Channel::kControl, "to b");
  b.transport.send(a.id, Channel::kControl, "to a");
  io_context_.run_for(300ms);
  ASSERT_TRUE(run_until([&] { return !a.messages.empty() && !b.messages.empty(); }));
  EXPECT_EQ(a.connection_counts, connection_counts);
}

TEST_F(TransportTest, ResolvesHostNamesAndReconnectsAfterARestart) {
  TestNode a(io_context_, config_a_);
  config_b_.peer_address.host = "localhost";
  a.transport.set_peers({config_b_});
  for (int start_count = 1; start_count <= 2; ++start_count) {
    a.transport.send(make_node_id(config_b_), Channel::kControl, "dropped");
    TestNode b(io_context_, config_b_);
    ASSERT_TRUE(run_until([&] { return a.connection_counts[Channel::kControl] == start_count; }));
    a.transport.send(b.id, Channel::kControl, "delivered");
    ASSERT_TRUE(run_until([&] { return !b.messages.empty(); }));
    EXPECT_THAT(b.messages[Channel::kControl], ElementsAre("delivered"));
  }
}

TEST_F(TransportTest, ReplacesAnOpenConnectionWithANewerOne) {
  TestNode a(io_context_, config_a_);
  RawClient old_client(io_context_, config_a_);
  old_client.write_encrypted(make_frame(encode(make_hello())));
  ASSERT_TRUE(run_until([&] { return a.connection_counts[Channel::kControl] == 1; }));
  RawClient new_client(io_context_, config_a_);
  new_client.write_encrypted(make_frame(encode(make_hello())) + make_frame("new"));
  ASSERT_TRUE(run_until([&] { return old_client.is_closed() && !a.messages.empty(); }));
  EXPECT_FALSE(new_client.is_closed());
}

TEST_F(TransportTest, ReconnectsAfterAHandlerRejectsAMessage) {
  TestNode a(io_context_, config_a_);
  TestNode b(io_context_, config_b_);
  connect(a, b);
  a.transport.send(b.id, Channel::kControl, "malformed");
  a.transport.send(b.id, Channel::kControl, "lost");
  ASSERT_TRUE(run_until([&] { return a.connection_counts[Channel::kControl] == 2; }));
  EXPECT_THAT(b.messages, IsEmpty());
}

TEST_F(TransportTest, ClosesAConnectionWhoseQueuePassesTheLimit) {
  TestNode a(io_context_, config_a_);
  TestNode b(io_context_, config_b_);
  connect(a, b);
  const auto message = std::make_shared<const std::string>(kMiB, 'x');
  for (size_t bytes = 0; bytes <= limits::kMaxPeerQueueBytes; bytes += kMiB) {
    a.transport.send(b.id, Channel::kReplication, message);
  }
  ASSERT_TRUE(run_until([&] { return a.connection_counts[Channel::kReplication] == 2; }));
  EXPECT_THAT(b.messages, IsEmpty());
}

TEST_F(TransportTest, RefusesAWrongSecret) {
  TestNode a(io_context_, config_a_);
  RawClient client(io_context_, config_a_, "wrong secret");
  client.write_encrypted(make_frame(encode(make_hello())));
  ASSERT_TRUE(run_until([&] { return client.is_closed(); }));
  EXPECT_FALSE(client.is_authenticated());
  EXPECT_THAT(a.connection_counts, IsEmpty());
}

TEST_F(TransportTest, RefusesAServerThatOffersACertificateInsteadOfTheKey) {
  asio::ssl::context context = make_certificate_context();
  tcp::acceptor acceptor(io_context_, get_endpoint(config_b_));
  asio::ssl::stream<tcp::socket> server(io_context_, context);
  std::optional<error_code> result;
  acceptor.async_accept(server.next_layer(), [&](error_code) {
    server.async_handshake(asio::ssl::stream_base::server, [&](error_code error) { result = error; });
  });
  TestNode a(io_context_, config_a_);
  a.transport.set_peers({config_b_});
  ASSERT_TRUE(run_until([&] { return result.has_value(); }));
  EXPECT_THAT(result->message(), testing::HasSubstr("unknown ca"));
}

TEST_F(TransportTest, RefusesAnotherClusterWithTheSameSecret) {
  TestNode a(io_context_, config_a_);
  TestNode b(io_context_, config_b_, {.name = "other", .secret = kCluster.secret});
  a.transport.set_peers({config_b_});
  io_context_.run_for(200ms);
  EXPECT_THAT(a.connection_counts, IsEmpty());
  EXPECT_THAT(b.connection_counts, IsEmpty());
}

TEST_F(TransportTest, NamesakeAtAnotherAddressDoesNotReplaceALink) {
  TestNode a(io_context_, config_a_);
  TestNode b(io_context_, config_b_);
  connect(a, b);
  TestNode namesake(io_context_, make_config("b"));
  namesake.transport.set_peers({config_a_});
  ASSERT_TRUE(run_until([&] { return namesake.is_connected(); }));
  a.transport.send(b.id, Channel::kControl, "for b");
  ASSERT_TRUE(run_until([&] { return !b.messages.empty() || !namesake.messages.empty(); }));
  EXPECT_THAT(b.messages[Channel::kControl], ElementsAre("for b"));
  EXPECT_THAT(namesake.messages, IsEmpty());
}

TEST_F(TransportTest, RefusesAnUnsuitableHello) {
  TestNode a(io_context_, config_a_);
  std::vector<Hello> hellos(7, make_hello());
  hellos[0].protocol_version = kProtocolVersion + 1;
  hellos[1].versions.sqlite = "3.0.0";
  hellos[2].cluster_name = "other";
  hellos[3].sender_name = "a";
  hellos[4].receiver_name = "c";
  hellos[5].channel = static_cast<Channel>(kChannelNames.size());
  hellos[6].sender_address = hellos[6].receiver_address = config_b_.peer_address;
  for (const Hello& hello : hellos) {
    RawClient client(io_context_, config_a_);
    client.write_encrypted(make_frame(encode(hello)));
    ASSERT_TRUE(run_until([&] { return client.is_closed(); }));
    EXPECT_TRUE(client.is_authenticated());
  }
  EXPECT_THAT(a.connection_counts, IsEmpty());
}

TEST_F(TransportTest, ClosesOnPlaintextAndOnAnOversizedFrame) {
  TestNode a(io_context_, config_a_);
  RawClient plaintext_client(io_context_, config_a_);
  plaintext_client.write_plaintext("GET / HTTP/1.1\r\n\r\n");
  RawClient oversized_client(io_context_, config_a_);
  oversized_client.write_encrypted(make_frame(encode(make_hello())) + "\xff\xff\xff\xff");
  ASSERT_TRUE(run_until([&] { return plaintext_client.is_closed() && oversized_client.is_closed(); }));
  EXPECT_THAT(a.messages, IsEmpty());
}

TEST_F(TransportTest, BoundsIdleUnauthenticatedConnectionsInCountAndTime) {
  TestNode a(io_context_, config_a_);
  TestNode b(io_context_, config_b_);
  std::deque<RawClient> clients;
  for (size_t count = 0; count <= limits::kMaxUnauthenticatedPeerConnectionCount; ++count) {
    clients.emplace_back(io_context_, config_b_).write_plaintext("");
    io_context_.poll();
  }
  ASSERT_TRUE(run_until([&] { return clients.front().is_closed(); }));
  EXPECT_FALSE(clients.back().is_closed());
  connect(a, b);
  EXPECT_TRUE(run_until([&] { return std::ranges::all_of(clients, &RawClient::is_closed); }));
}

TEST_F(TransportTest, ReportsAnAddressInUse) {
  const TestNode a(io_context_, config_a_);
  EXPECT_THROW(TestNode(io_context_, config_a_), ConfigError);
}

}  // namespace
}  // namespace quorate::transport
