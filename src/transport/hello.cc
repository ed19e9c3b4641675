#include "transport/hello.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "base/codec.h"

namespace quorate::transport {
namespace {

void require_equal(std::string_view field, const std::string& actual, std::string_view expected) {
  if (actual == expected) return;
  throw DecodeError(fmt::format(R"(the peer's {} is "{}", but this node's is "{}")", field,
                                absl::CEscape(actual), expected));
}

void require_version(std::string_view field, uint32_t actual, uint32_t expected) {
  require_equal(field, std::to_string(actual), std::to_string(expected));
}

}  // namespace

Hello parse_hello(std::string_view message, const FormatVersions& versions, std::string_view cluster_name,
                  const NodeConfig& self) {
  require_version("protocol version", Decoder(message).read<uint32_t>(), kProtocolVersion);
  auto hello = decode<Hello>(message);
  require_equal("SQLite version", hello.versions.sqlite, versions.sqlite);
  require_version("log payload version", hello.versions.log_payload, versions.log_payload);
  require_version("page store version", hello.versions.page_store, versions.page_store);
  require_version("record store version", hello.versions.record_store, versions.record_store);
  require_equal("cluster name", hello.cluster_name, cluster_name);
  require_equal("name for this node", hello.receiver_name, self.name);
  // A client may reach a node under another address, such as that of a tunnel.
  if (!is_tool_address(hello.sender_address)) {
    require_equal("peer_address for this node", format_address(hello.receiver_address),
                  format_address(self.peer_address));
  }
  if (hello.sender_name == self.name) throw DecodeError("the peer has this node's name");
  if (static_cast<size_t>(hello.channel) >= kChannelNames.size()) {
    throw DecodeError(fmt::format("channel {} does not exist", static_cast<int>(hello.channel)));
  }
  const std::string differences = describe_differences(hello.versions.semantics, versions.semantics);
  if (!differences.empty() && hello.channel == Channel::kControl) {
    spdlog::warn("peer {:?} has {}; a command whose result depends on that can fail", hello.sender_name,
                 differences);
  }
  return hello;
}

}  // namespace quorate::transport
