#include "pgwire/server/client_socket.h"

#include <sys/socket.h>

#include "base/check.h"

namespace quorate::pgwire {
namespace {

namespace asio = boost::asio;

// Takes the result of recv or send.
std::optional<size_t> check_transfer(ssize_t result) {
  if (result > 0) return result;
  return result < 0 && errno == EAGAIN ? std::optional<size_t>(0) : std::nullopt;
}

// Of the TLS 1.2 ciphers that the host's OpenSSL configuration allows, keeps those with forward secrecy and
// authenticated encryption. All ciphers of TLS 1.3 have both.
void restrict_ciphers(SSL_CTX* context) {
  std::string names;
  const STACK_OF(SSL_CIPHER)* ciphers = SSL_CTX_get_ciphers(context);
  for (int index = 0; index < sk_SSL_CIPHER_num(ciphers); ++index) {
    const SSL_CIPHER* cipher = sk_SSL_CIPHER_value(ciphers, index);
    if (SSL_CIPHER_get_kx_nid(cipher) == NID_kx_ecdhe && SSL_CIPHER_is_aead(cipher) == 1)
      names.append(SSL_CIPHER_get_name(cipher)).push_back(':');
  }
  const bool has_cipher = SSL_CTX_set_cipher_list(context, names.c_str()) == 1;
  SSL_CTX_set_min_proto_version(context, has_cipher ? TLS1_2_VERSION : TLS1_3_VERSION);
}

}  // namespace

asio::ssl::context make_tls_context(const ClusterConfig& cluster) {
  asio::ssl::context context(asio::ssl::context::tls_server);
  SSL_CTX* handle = context.native_handle();
  restrict_ciphers(handle);
  // PostgreSQL clients do not resume sessions.
  SSL_CTX_set_options(handle, SSL_OP_NO_RENEGOTIATION | SSL_OP_NO_TICKET);
  SSL_CTX_set_num_tickets(handle, 0);
  SSL_CTX_set_session_cache_mode(handle, SSL_SESS_CACHE_OFF);
  SSL_CTX_set_mode(
      handle, SSL_MODE_ENABLE_PARTIAL_WRITE | SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER | SSL_MODE_RELEASE_BUFFERS);
  SSL_CTX_set_read_ahead(handle, 1);
  // As PostgreSQL. libpq can leave the end of a larger record in OpenSSL's buffer, and wait on its socket.
  SSL_CTX_set_max_send_fragment(handle, 8192);
  boost::system::error_code error;
  if (context.use_certificate_chain_file(cluster.tls_certificate_file, error)) {
    throw ConfigError(fmt::format("cannot load tls_certificate_file {}: {}",
                                  cluster.tls_certificate_file.string(), error.message()));
  }
  if (context.use_private_key_file(cluster.tls_key_file, asio::ssl::context::pem, error) ||
      SSL_CTX_check_private_key(handle) != 1) {
    throw ConfigError(fmt::format("cannot load tls_key_file {}: {}", cluster.tls_key_file.string(),
                                  error ? error.message() : "it does not match the certificate"));
  }
  return context;
}

void ClientSocket::start_tls(asio::ssl::context& context) {
  tls_.reset(SSL_new(context.native_handle()));
  QUORATE_CHECK(tls_ && SSL_set_fd(tls_.get(), descriptor_) == 1);
}

ClientSocket::HandshakeStatus ClientSocket::continue_handshake() {
  ERR_clear_error();
  switch (SSL_get_error(tls_.get(), SSL_accept(tls_.get()))) {
    case SSL_ERROR_NONE:
      return HandshakeStatus::kDone;
    case SSL_ERROR_WANT_READ:
      return HandshakeStatus::kNeedsRead;
    case SSL_ERROR_WANT_WRITE:
      return HandshakeStatus::kNeedsWrite;
    default:
      ERR_clear_error();
      return HandshakeStatus::kFailed;
  }
}

std::string ClientSocket::get_channel_binding() const {
  if (!tls_) return {};
  X509* certificate = SSL_get_certificate(tls_.get());
  int digest_id = NID_undef;
  X509_get_signature_info(certificate, &digest_id, nullptr, nullptr, nullptr);
  if (digest_id == NID_md5 || digest_id == NID_sha1) digest_id = NID_sha256;
  const EVP_MD* digest = EVP_get_digestbynid(digest_id);
  std::array<uint8_t, EVP_MAX_MD_SIZE> hash{};
  unsigned size = 0;
  if (digest == nullptr || X509_digest(certificate, digest, hash.data(), &size) != 1) return {};
  return {hash.begin(), hash.begin() + size};
}

std::optional<size_t> ClientSocket::check_tls_transfer(int result, size_t byte_count) const {
  if (result == 1) return byte_count;
  const int error = SSL_get_error(tls_.get(), result);
  if (error == SSL_ERROR_WANT_READ || error == SSL_ERROR_WANT_WRITE) return 0;
  ERR_clear_error();  // The error queue belongs to the thread, and so to other connections too.
  return std::nullopt;
}

std::optional<size_t> ClientSocket::read_some(std::span<char> buffer) {
  if (tls_) {
    size_t byte_count = 0;
    const int result = SSL_read_ex(tls_.get(), buffer.data(), buffer.size(), &byte_count);
    has_buffered_input_ = result == 1 && SSL_has_pending(tls_.get()) == 1;
    return check_tls_transfer(result, byte_count);
  }
  return check_transfer(recv(descriptor_, buffer.data(), buffer.size(), 0));
}

std::optional<size_t> ClientSocket::write_some(std::string_view bytes) {
  if (tls_) {
    size_t byte_count = 0;
    const int result = SSL_write_ex(tls_.get(), bytes.data(), bytes.size(), &byte_count);
    return check_tls_transfer(result, byte_count);
  }
  return check_transfer(send(descriptor_, bytes.data(), bytes.size(), MSG_NOSIGNAL));
}

void ClientSocket::finish_sending() {
  if (tls_ && SSL_shutdown(tls_.get()) < 0) ERR_clear_error();
  ::shutdown(descriptor_, SHUT_WR);  // The next read reports a failure.
}

}  // namespace quorate::pgwire
