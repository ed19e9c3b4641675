#include "transport/tls_context.h"

#include <absl/strings/escaping.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <memory>
#include <string>

#include "base/check.h"
#include "base/derived_keys.h"

namespace quorate::transport {
namespace {

constexpr std::string_view kKeyLabel = "quorate-peer-1";

struct Key {
  std::string bytes;
  std::string identity;  // Sent in the clear, so that a server knows which of its keys to use.
  bool is_backup_key = false;
};

// The first is the node's own.
using Keys = std::vector<Key>;

// The slot in which an SSL_CTX owns its Keys, since connections may outlive the context's wrapper.
int get_key_slot() {
  static const int slot = SSL_CTX_get_ex_new_index(
      0, nullptr, nullptr, nullptr,
      [](void*, void* keys, CRYPTO_EX_DATA*, int, long, void*) { delete static_cast<Keys*>(keys); });
  return slot;
}

const Keys& get_keys(SSL* ssl) {
  return *static_cast<Keys*>(SSL_CTX_get_ex_data(SSL_get_SSL_CTX(ssl), get_key_slot()));
}

// The slot in which a server's SSL points to the Key that it has selected.
int get_selected_key_slot() {
  static const int slot = SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr);
  return slot;
}

Key derive_key(std::string_view cluster_name, std::string_view secret, bool is_backup_key) {
  const std::string fingerprint =
      compute_hmac(secret, fmt::format("{}-identity:{}", kKeyLabel, cluster_name));
  return {compute_hmac(secret, fmt::format("{}:{}", kKeyLabel, cluster_name)),
          fmt::format("{}:{}", kKeyLabel, absl::BytesToHexString(fingerprint.substr(0, 8))), is_backup_key};
}

unsigned copy_key(const Key& key, unsigned char* output, unsigned max_output_bytes) {
  QUORATE_CHECK(key.bytes.size() <= max_output_bytes);
  std::ranges::copy(key.bytes, output);
  return key.bytes.size();
}

// An unknown identity gets the node's own key, with which the client must then prove itself. OpenSSL
// verifies the binder of the key that this returns last.
unsigned select_server_key(SSL* ssl, const char* identity, unsigned char* output, unsigned max_output_bytes) {
  const Keys& keys = get_keys(ssl);
  const auto match = std::ranges::find(keys, identity, &Key::identity);
  const Key& key = match != keys.end() ? *match : keys.front();
  QUORATE_CHECK(SSL_set_ex_data(ssl, get_selected_key_slot(), const_cast<Key*>(&key)));
  return copy_key(key, output, max_output_bytes);
}

unsigned select_client_key(SSL* ssl, const char* /*hint*/, char* identity, unsigned max_identity_bytes,
                           unsigned char* output, unsigned max_output_bytes) {
  const Key& key = get_keys(ssl).front();
  QUORATE_CHECK(key.identity.size() < max_identity_bytes);
  std::copy_n(key.identity.c_str(), key.identity.size() + 1, identity);
  return copy_key(key, output, max_output_bytes);
}

}  // namespace

boost::asio::ssl::context make_tls_context(const ClusterConfig& cluster) {
  auto keys = std::make_unique<Keys>();
  const auto add_keys = [&](const std::string& secret) {
    keys->push_back(derive_key(cluster.name, secret, /*is_backup_key=*/false));
    keys->push_back(derive_key(cluster.name, derive_backup_key(secret), /*is_backup_key=*/true));
  };
  add_keys(cluster.secret);
  if (cluster.accepted_secret) add_keys(*cluster.accepted_secret);
  boost::asio::ssl::context context(boost::asio::ssl::context::tlsv13);
  SSL_CTX* const handle = context.native_handle();
  QUORATE_CHECK(SSL_CTX_set_ciphersuites(handle, "TLS_AES_128_GCM_SHA256"));
  QUORATE_CHECK(SSL_CTX_set_ex_data(handle, get_key_slot(), keys.release()));
  SSL_CTX_set_psk_client_callback(handle, select_client_key);
  SSL_CTX_set_psk_server_callback(handle, select_server_key);
  SSL_CTX_set_num_tickets(handle, 0);
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  return context;
}

bool has_proved_secret(const SSL& tls) {
  const auto* key = static_cast<const Key*>(SSL_get_ex_data(&tls, get_selected_key_slot()));
  return key != nullptr && !key->is_backup_key;
}

}  // namespace quorate::transport
