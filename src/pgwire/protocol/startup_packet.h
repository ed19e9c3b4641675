// The first packet of a connection, which has a length but no type byte.
#pragma once

#include <variant>

#include "pgwire/session/settings.h"

namespace quorate::pgwire {

struct TlsRequest {};
struct GssEncryptionRequest {};

// The body of a CancelRequest, and of the BackendKeyData that told it to the client.
struct CancelKey {
  uint32_t process_id = 0;
  uint32_t secret = 0;

  bool operator==(const CancelKey&) const = default;
};

struct StartupMessage {
  uint16_t minor_version = 0;
  std::string user;
  std::string database;
  NameValuePairs settings;  // Those of `options` first, so that the others override them.
  std::vector<std::string> protocol_extensions;
};

using StartupPacket = std::variant<TlsRequest, GssEncryptionRequest, CancelKey, StartupMessage>;

// `body` follows the length. Throws SqlException.
StartupPacket parse_startup_packet(std::string_view body);

}  // namespace quorate::pgwire
