#include "base/derived_keys.h"

#include <absl/strings/escaping.h>
#include <openssl/hmac.h>
#include <openssl/sha.h>

#include "base/check.h"

namespace quorate {

std::string compute_hmac(std::string_view key, std::string_view message) {
  std::string digest(SHA256_DIGEST_LENGTH, '\0');
  QUORATE_CHECK(HMAC(EVP_sha256(), key.data(), static_cast<int>(key.size()),
                     reinterpret_cast<const unsigned char*>(message.data()), message.size(),
                     reinterpret_cast<unsigned char*>(digest.data()), nullptr));
  return digest;
}

std::string derive_backup_key(std::string_view secret) {
  return absl::BytesToHexString(compute_hmac(secret, "quorate-backup-key"));
}

std::string derive_monitoring_token(std::string_view secret) {
  return absl::BytesToHexString(compute_hmac(secret, "quorate-monitoring-token"));
}

}  // namespace quorate
