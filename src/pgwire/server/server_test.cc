#include "pgwire/server/server.h"

#include <gmock/gmock.h>

#include "pgwire/test_database.h"

namespace quorate::pgwire {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class ServerTest : public testing::Test {
 protected:
  Server start_server(const Address& address) {
    return {cluster, NodeConfig{.sql_address = address}, database};
  }

  ClusterConfig cluster{.name = "ledger", .secret = "secret"};
  TestDatabase database;
};

TEST_F(ServerTest, RefusesPlaintextOnAnAddressThatIsNotLoopback) {
  EXPECT_THAT([&] { start_server({"0.0.0.0", 0}); },
              ThrowsMessage<ConfigError>(HasSubstr("allow_plaintext_clients")));
}

TEST_F(ServerTest, NamesAnUnusableCertificate) {
  cluster.tls_certificate_file = "missing.pem";
  EXPECT_THAT([&] { start_server({"127.0.0.1", 0}); }, ThrowsMessage<ConfigError>(HasSubstr("missing.pem")));
}

TEST_F(ServerTest, NamesAnAddressInUse) {
  const Server server = start_server({"127.0.0.1", 0});
  const Address address{"127.0.0.1", server.get_port()};
  EXPECT_THAT([&] { start_server(address); }, ThrowsMessage<ConfigError>(HasSubstr(format_address(address))));
}

}  // namespace
}  // namespace quorate::pgwire
