// The first message in each direction of a connection.
#pragma once

#include <array>
#include <string>

#include "transport/transport.h"

namespace quorate::transport {

// Covers the framing, the hello and every message that nodes exchange.
constexpr uint32_t kProtocolVersion = 7;

// Indexed by Channel.
constexpr std::array<std::string_view, 4> kChannelNames = {"control", "replication", "escalation",
                                                           "snapshot"};

struct Hello {
  uint32_t protocol_version = kProtocolVersion;  // Stays the first field in every version.
  FormatVersions versions;
  std::string cluster_name;
  std::string sender_name;
  std::string receiver_name;
  Channel channel = Channel::kControl;
  // Peer addresses, which are part of a node's identity. A client's has the port 0.
  Address sender_address;
  Address receiver_address;
};

// Throws DecodeError, naming both values, if `message` does not suit the node `self`.
Hello parse_hello(std::string_view message, const FormatVersions& versions, std::string_view cluster_name,
                  const NodeConfig& self);

}  // namespace quorate::transport
