// Credentials that follow from the peer secret and grant less than it. None reveals the secret.
#pragma once

#include <string>
#include <string_view>

namespace quorate {

// Returns the 32 bytes of HMAC-SHA256.
std::string compute_hmac(std::string_view key, std::string_view message);

// Its holder can copy the database and the log from any node, but change nothing. Hexadecimal.
std::string derive_backup_key(std::string_view secret);
// Its holder can read every HTTP endpoint. Hexadecimal.
std::string derive_monitoring_token(std::string_view secret);

}  // namespace quorate
