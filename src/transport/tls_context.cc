#include "transport/tls_context.h"

#include <openssl/hmac.h>
#include <openssl/sha.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <array>
#include <memory>
#include <span>
#include <string>

#include "base/check.h"

namespace quorate::transport {
namespace {

using Digest = std::array<unsigned char, SHA256_DIGEST_LENGTH>;

constexpr std::string_view kKeyLabel = "quorate-peer-1";

struct Key {
  Digest bytes;
  std::string identity;  // Sent in the clear, so that a server that has two keys knows which one to use.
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

Digest derive_bytes(std::string_view secret, const std::string& label) {
  Digest digest;
  QUORATE_CHECK(HMAC(EVP_sha256(), secret.data(), static_cast<int>(secret.size()),
                     reinterpret_cast<const unsigned char*>(label.data()), label.size(), digest.data(),
                     nullptr));
  return digest;
}

Key derive_key(std::string_view cluster_name, std::string_view secret) {
  const Digest fingerprint = derive_bytes(secret, fmt::format("{}-identity:{}", kKeyLabel, cluster_name));
  return {derive_bytes(secret, fmt::format("{}:{}", kKeyLabel, cluster_name)),
          fmt::format("{}:{:02x}", kKeyLabel, fmt::join(std::span(fingerprint).first(8), ""))};
}

unsigned copy_key(const Key& key, unsigned char* output, unsigned max_output_bytes) {
  QUORATE_CHECK(key.bytes.size() <= max_output_bytes);
  std::ranges::copy(key.bytes, output);
  return key.bytes.size();
}

// An unknown identity gets the node's own key, with which the client must then prove itself.
unsigned select_server_key(SSL* ssl, const char* identity, unsigned char* output, unsigned max_output_bytes) {
  const Keys& keys = get_keys(ssl);
  const auto key = std::ranges::find(keys, identity, &Key::identity);
  return copy_key(key != keys.end() ? *key : keys.front(), output, max_output_bytes);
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
  auto keys = std::make_unique<Keys>(Keys{derive_key(cluster.name, cluster.secret)});
  if (cluster.accepted_secret) keys->push_back(derive_key(cluster.name, *cluster.accepted_secret));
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

}  // namespace quorate::transport
