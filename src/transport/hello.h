// The first message in each direction of a connection.
#pragma once

#include <sqlite3.h>

#include <array>
#include <string>

#include "execution/entry.h"
#include "storage/checkpoint_manifest.h"
#include "storage/record_store.h"
#include "transport/transport.h"

namespace quorate::transport {

// Covers the framing, the hello and every message that nodes exchange.
constexpr uint32_t kProtocolVersion = 2;

// Indexed by Channel.
constexpr std::array<std::string_view, 4> kChannelNames = {"control", "replication", "escalation",
                                                           "snapshot"};

struct Hello {
  uint32_t protocol_version = kProtocolVersion;  // Stays the first field in every version.
  // Replicas re-execute each other's commands, so they need the same SQLite.
  std::string sqlite_version = sqlite3_libversion();
  // Batches and snapshots travel in their stored form.
  uint32_t payload_version = execution::kPayloadVersion;
  uint32_t page_store_version = storage::kPageStoreFormatVersion;
  uint32_t record_store_version = storage::kRecordStoreFormatVersion;
  std::string cluster_name;
  std::string sender_name;
  std::string receiver_name;
  Channel channel = Channel::kControl;
};

// Throws DecodeError, naming both values, if `message` does not suit the node `node_name`.
Hello parse_hello(std::string_view message, std::string_view cluster_name, std::string_view node_name);

}  // namespace quorate::transport
