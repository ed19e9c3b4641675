#include "pgwire/protocol/startup_packet.h"

#include <gtest/gtest.h>

#include <random>

#include "base/error.h"

namespace quorate::pgwire {
namespace {

std::string make_packet(std::initializer_list<std::string_view> strings) {
  std::string body("\0\3\0\0", 4);
  for (const std::string_view text : strings) body.append(text).push_back('\0');
  return body + '\0';
}

TEST(StartupPacketTest, ReadsSettingsAndOptions) {
  const auto startup = std::get<StartupMessage>(parse_startup_packet(make_packet(
      {"user", "ann", "a", "1", "options", R"( -c b=two\ words  -cc=3 --d-e=4)", "_pq_.x", "y"})));
  EXPECT_EQ(startup.database, "ann");
  EXPECT_EQ(startup.settings, (NameValuePairs{{"b", "two words"}, {"c", "3"}, {"d_e", "4"}, {"a", "1"}}));
  EXPECT_EQ(startup.protocol_extensions, std::vector<std::string>{"_pq_.x"});
}

TEST(StartupPacketTest, RefusesMalformedPackets) {
  EXPECT_THROW(parse_startup_packet(make_packet({"database", "d"})), SqlException);
  EXPECT_THROW(parse_startup_packet(make_packet({"user", "ann", "options", "-x"})), SqlException);
  EXPECT_THROW(parse_startup_packet(make_packet({"user", "ann"}) + "x"), SqlException);
}

TEST(StartupPacketTest, MutatedPacketsParseOrGiveAnError) {
  const std::string packet = make_packet(
      {"user", "ann", "client_encoding", "'utf-8'", "options", "-c statement_timeout=10s -c a.b=c\\ d"});
  std::mt19937 random(1);
  size_t error_count = 0;
  for (int run = 0; run < 5000; ++run) {
    std::string mutated = packet;
    mutated[random() % mutated.size()] = static_cast<char>(random());
    try {
      const auto startup = std::get<StartupMessage>(parse_startup_packet(mutated));
      EXPECT_EQ(Settings(startup.user, startup.settings).find("client_encoding")->second, "UTF8");
    } catch (const SqlException& exception) {
      EXPECT_NE(exception.get_error().sqlstate, "22023");
      ++error_count;
    }
  }
  EXPECT_GT(error_count, 0);
}

}  // namespace
}  // namespace quorate::pgwire
