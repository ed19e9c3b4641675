#include "transport/hello.h"

#include <gmock/gmock.h>

#include <random>

#include "base/codec.h"

namespace quorate::transport {
namespace {

TEST(HelloTest, RefusalNamesTheVersionAndBothValues) {
  const FormatVersions versions{.sqlite = "3.40.1", .log_payload = 1, .page_store = 2, .record_store = 3};
  const Hello valid{
      .versions = versions, .cluster_name = "ledger", .sender_name = "b1", .receiver_name = "a1"};
  EXPECT_EQ(parse_hello(encode(valid), versions, "ledger", {.name = "a1"}).sender_name, "b1");
  for (const auto& [field, name] : {std::pair(&FormatVersions::log_payload, "log payload"),
                                    {&FormatVersions::page_store, "page store"},
                                    {&FormatVersions::record_store, "record store"}}) {
    Hello hello = valid;
    hello.versions.*field = 99;
    EXPECT_THAT([&] { parse_hello(encode(hello), versions, "ledger", {.name = "a1"}); },
                testing::ThrowsMessage<DecodeError>(fmt::format(
                    R"(the peer's {} version is "99", but this node's is "{}")", name, versions.*field)));
  }
}

TEST(HelloTest, NamesBothVersionsOnAMismatch) {
  EXPECT_THAT([] { parse_hello(encode(99U) + "any later format", {}, "test", {.name = "a"}); },
              testing::ThrowsMessage<DecodeError>(testing::HasSubstr(R"(version is "99", but this node's)")));
}

TEST(HelloTest, AcceptsAMutatedHelloOnlyIfItIsValid) {
  std::mt19937_64 random(1);
  int rejected_count = 0;
  for (int count = 0; count < 5000; ++count) {
    std::string bytes = encode(Hello{.cluster_name = "test", .sender_name = "b", .receiver_name = "a"});
    bytes[random() % bytes.size()] = static_cast<char>(random());
    try {
      const Hello hello = parse_hello(bytes, {}, "test", {.name = "a"});
      ASSERT_EQ(hello.cluster_name, "test");
      ASSERT_NE(hello.sender_name, "a");
      ASSERT_LT(static_cast<size_t>(hello.channel), kChannelNames.size());
    } catch (const DecodeError&) {
      ++rejected_count;
    }
  }
  EXPECT_GT(rejected_count, 0);
}

}  // namespace
}  // namespace quorate::transport
