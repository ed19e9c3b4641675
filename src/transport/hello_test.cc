#include "transport/hello.h"

#include <gmock/gmock.h>

#include "base/codec.h"

namespace quorate::transport {
namespace {

TEST(HelloTest, RefusalNamesTheVersionAndBothValues) {
  const Hello valid{.cluster_name = "ledger", .sender_name = "b1", .receiver_name = "a1"};
  EXPECT_EQ(parse_hello(encode(valid), "ledger", "a1").sender_name, "b1");
  for (const auto& [field, name] : {std::pair(&Hello::protocol_version, "protocol"),
                                    {&Hello::payload_version, "log payload"},
                                    {&Hello::page_store_version, "page store"},
                                    {&Hello::record_store_version, "record store"}}) {
    Hello hello = valid;
    hello.*field = 99;
    EXPECT_THAT([&] { parse_hello(encode(hello), "ledger", "a1"); },
                testing::ThrowsMessage<DecodeError>(fmt::format(
                    R"(the peer's {} version is "99", but this node's is "{}")", name, valid.*field)));
  }
}

}  // namespace
}  // namespace quorate::transport
