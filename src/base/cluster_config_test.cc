#include "base/cluster_config.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "base/limits.h"
#include "base/temporary_directory.h"

namespace quorate {
namespace {

using testing::HasSubstr;

constexpr const char* kValidFile = R"(name = "ledger"
secret_file = "cluster.secret"
admin_password_file = "admin.password"
memory_limit = "1GiB"
[[nodes]]
name = "a1"
site = "a"
sql_address = "localhost:5441"
peer_address = "127.0.0.1:7441"
http_address = "[::1]:8441"
[[nodes]]
name = "b1"
site = "b"
sql_address = "localhost:5442"
peer_address = "127.0.0.1:7442"
http_address = "[::1]:8442"
voter = true
)";

class ClusterConfigTest : public testing::Test {
 protected:
  ClusterConfigTest() {
    std::ofstream(get_path("cluster.secret")) << std::string(limits::kMinSecretBytes, 's');
    std::ofstream(get_path("admin.password")) << "pass word\n";
    std::ofstream(get_path("newline")) << "\n";
  }

  std::filesystem::path get_path(const std::string& name) const { return directory_.get_path() / name; }

  ClusterConfig load_text(const std::string& text) const {
    std::ofstream(get_path("cluster.toml")) << text;
    return load_cluster_config(get_path("cluster.toml"));
  }

  // Returns the error for the valid file with `original` replaced.
  std::string get_error(const std::string& original, const std::string& replacement) const {
    try {
      load_text(absl::StrReplaceAll(kValidFile, {{original, replacement}}));
      return "no error";
    } catch (const ConfigError& error) {
      return error.what();
    }
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(ClusterConfigTest, ReadsEveryKey) {
  const ClusterConfig config = load_text(std::string(R"(tls_certificate_file = "tls/server.crt"
tls_key_file = "/etc/server.key"
allow_plaintext_clients = true
preferred_master_site = "b"
log_retention = "10 MB"
request_id_retention = "30d"
)") + kValidFile);
  EXPECT_EQ(config.name, "ledger");
  EXPECT_EQ(config.secret.size(), limits::kMinSecretBytes);
  EXPECT_EQ(config.admin_password, "pass word");
  EXPECT_EQ(config.tls_certificate_file, get_path("tls/server.crt"));
  EXPECT_EQ(config.tls_key_file, "/etc/server.key");
  EXPECT_TRUE(config.allow_plaintext_clients);
  EXPECT_EQ(config.preferred_master_site, "b");
  EXPECT_EQ(config.memory_limit_bytes, kGiB);
  EXPECT_EQ(config.log_retention_bytes, 10'000'000);
  EXPECT_EQ(config.request_id_retention, std::chrono::days(30));
  EXPECT_EQ(config.get_node("b1"),
            (NodeConfig{"b1", "b", {"localhost", 5442}, {"127.0.0.1", 7442}, {"::1", 8442}, true}));
  EXPECT_THROW(config.get_node("c1"), ConfigError);
}

TEST_F(ClusterConfigTest, ErrorsNameTheFileLineAndKey) {
  const std::vector<std::array<std::string, 3>> cases = {
      {"memory_limit", "memory_limt", "4: memory_limt: unknown key"},
      {"voter", "votr", "17: votr: unknown key"},
      {"voter = true", R"(voter = "no")", "17: voter: expected true or false"},
      {"voter = true", "voter = ", "17: "},
      {"voter = true", R"(site = "c")", "17: "},
      {R"("1GiB")", "1", "4: memory_limit: expected a quoted string"},
      {"1GiB", "1 gig", "4: memory_limit: \"1 gig\" is not a size"},
      {R"(memory_limit = "1GiB")", R"(request_id_retention = "30")",
       "4: request_id_retention: \"30\" is not a"},
      {R"(memory_limit = "1GiB")", R"(request_id_retention = "0d")",
       "4: request_id_retention: \"0d\" is not a"},
      {"1GiB", "1MiB", "4: memory_limit: must be at least"},
      {R"(site = "b")", "", "11: site: required key is missing"},
      {"b1", "a1", "12: name: another node is already named"},
      {"b1", "b/1", "12: name: \"b/1\" is not a name"},
      {"7442", "7441", "15: peer_address: 127.0.0.1:7441 is already the peer_address of node a1"},
      {"5442", "65536", "14: sql_address: the port of"},
      {"cluster.secret", "admin.password", "2: secret_file: the secret has 10 bytes"},
      {"cluster.secret", "missing", "2: secret_file: cannot read"},
      {"cluster.secret", ".", "2: secret_file: cannot read"},
      {"admin.password", "newline", "3: admin_password_file: the password is empty"},
      {R"(memory_limit = "1GiB")", R"(tls_key_file = "k")", "1: tls_certificate_file: required key"},
      {R"(memory_limit = "1GiB")", R"(preferred_master_site = "z")", "4: preferred_master_site: site \"z\""},
      {"voter = true", "voter = false", "5: nodes: all voters are in site \"a\""},
      {"memory_limit", std::string(limits::kMaxConfigLineBytes, 'x'), "4: the line is longer"}};
  for (const auto& [original, replacement, expected] : cases) {
    EXPECT_THAT(get_error(original, replacement), HasSubstr("cluster.toml:" + expected));
  }
}

TEST_F(ClusterConfigTest, ASingleSiteMustBeRequested) {
  const std::string text = absl::StrReplaceAll(kValidFile, {{R"(site = "b")", R"(site = "a")"}});
  EXPECT_THROW(load_text(text), ConfigError);
  EXPECT_TRUE(load_text("allow_single_site = true\n" + text).allow_single_site);
}

TEST_F(ClusterConfigTest, NodesOnDifferentHostsMayShareAListeningAddress) {
  const ClusterConfig config =
      load_text(absl::StrReplaceAll(kValidFile, {{"5442", "5441"}, {"127.0.0.1:7442", "b1.example:7441"}}));
  EXPECT_EQ(config.nodes[0].sql_address, config.nodes[1].sql_address);
}

TEST_F(ClusterConfigTest, MutatedFilesLoadOrFailWithConfigError) {
  std::mt19937 random(1);
  for (int round = 0; round < 3000; ++round) {
    std::string text = kValidFile;
    text[random() % text.size()] = static_cast<char>(random());
    text.erase(random() % text.size(), random() % 3);
    try {
      EXPECT_FALSE(load_text(text).nodes.empty());
    } catch (const ConfigError& error) {
      EXPECT_THAT(error.what(), HasSubstr("cluster.toml:"));
    }
  }
}

TEST(AddressTest, ParsesAndFormats) {
  for (const char* text : {"db-1.example:1", "10.0.0.1:65535", "[fe80::1%eth0]:80"}) {
    EXPECT_EQ(format_address(parse_address(text)), text);
  }
  for (const char* text : {"", "host", "host:", ":80", "host:0", "host:+80", "::1:80", "[::1]", "a b:80"}) {
    EXPECT_THROW(parse_address(text), ConfigError) << text;
  }
}

TEST(ByteSizeTest, ParsesUnits) {
  EXPECT_EQ(parse_byte_size("4096"), 4096);
  EXPECT_EQ(parse_byte_size("1.5 GiB"), 1536 * kMiB);
  for (const char* text : {"", "GiB", "-1GiB", "1e3", "1.2.3MB", "99999999999TiB"}) {
    EXPECT_THROW(parse_byte_size(text), ConfigError) << text;
  }
}

}  // namespace
}  // namespace quorate
