#include "cli/admin_connection.h"

#include <absl/strings/ascii.h>
#include <openssl/ssl.h>
#include <poll.h>

#include "base/check.h"
#include "base/sqlstate.h"
#include "cli/cluster_view.h"

namespace quorate::cli {
namespace {

using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;

constexpr std::chrono::seconds kLoginTimeout{5};
// libpq takes an empty path for its default in ~/.postgresql. No file can have this path.
constexpr const char* kAbsentFile = "/dev/null/absent";

// Channel binding proves that the TLS session ends at a node that holds the password's verifier. It is
// undefined if the certificate's signature has no hash function, as with Ed25519 (RFC 5929, section 4.1).
// Returns the first certificate of `path` if it is of that kind, and otherwise null.
Certificate load_certificate_without_binding(const std::filesystem::path& path) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> file(BIO_new_file(path.c_str(), "r"), BIO_free);
  Certificate certificate(file ? PEM_read_bio_X509(file.get(), nullptr, nullptr, nullptr) : nullptr,
                          X509_free);
  int digest_id = NID_undef;
  if (certificate) X509_get_signature_info(certificate.get(), &digest_id, nullptr, nullptr, nullptr);
  if (digest_id != NID_undef) certificate.reset();
  return certificate;
}

// Whether the peer's certificate names `host`, and its chain reaches a certificate in `path`.
bool has_trusted_issuer(const SSL& tls, const std::filesystem::path& path, const std::string& host) {
  const std::unique_ptr<X509_STORE, decltype(&X509_STORE_free)> store(X509_STORE_new(), X509_STORE_free);
  const std::unique_ptr<X509_STORE_CTX, decltype(&X509_STORE_CTX_free)> context(X509_STORE_CTX_new(),
                                                                                X509_STORE_CTX_free);
  QUORATE_CHECK(store && context);
  X509_VERIFY_PARAM* parameters = X509_STORE_get0_param(store.get());
  X509_VERIFY_PARAM_set_flags(parameters, X509_V_FLAG_PARTIAL_CHAIN);
  return (X509_VERIFY_PARAM_set1_ip_asc(parameters, host.c_str()) == 1 ||
          X509_VERIFY_PARAM_set1_host(parameters, host.data(), host.size()) == 1) &&
         X509_STORE_load_file(store.get(), path.c_str()) == 1 &&
         X509_STORE_CTX_init(context.get(), store.get(), SSL_get0_peer_certificate(&tls),
                             SSL_get_peer_cert_chain(&tls)) == 1 &&
         X509_verify_cert(context.get()) == 1;
}

AdminConnection start_connection(const std::vector<std::pair<const char*, std::string>>& settings) {
  std::vector<const char*> keywords(settings.size() + 1);
  std::vector<const char*> values(settings.size() + 1);
  for (size_t index = 0; index < settings.size(); ++index) {
    keywords[index] = settings[index].first;
    values[index] = settings[index].second.c_str();
  }
  return {PQconnectStartParams(keywords.data(), values.data(), 0), PQfinish};
}

// Calls `check_peer` once the TLS handshake has finished, before libpq can answer a request for the password.
void finish_login(PGconn* connection, const std::function<void(const SSL&)>& check_peer) {
  const TimePoint deadline = Clock::now() + kLoginTimeout;
  for (PostgresPollingStatusType status = PGRES_POLLING_WRITING; status != PGRES_POLLING_OK;
       status = PQconnectPoll(connection)) {
    if (PQstatus(connection) == CONNECTION_BAD) {
      // libpq does not expose the SQLSTATE of a failed login.
      const bool is_refused =
          std::string_view(PQerrorMessage(connection)).find("authentication") != std::string_view::npos;
      throw_connection_error(
          is_refused ? sqlstate::kInvalidAuthorizationSpecification : sqlstate::kCannotConnectNow,
          connection);
    }
    const auto* tls = static_cast<const SSL*>(PQsslStruct(connection, "OpenSSL"));
    if (tls != nullptr && PQstatus(connection) != CONNECTION_SSL_STARTUP) check_peer(*tls);
    pollfd socket{.fd = PQsocket(connection),
                  .events = static_cast<int16_t>(status == PGRES_POLLING_READING ? POLLIN : POLLOUT)};
    const auto timeout_ms = static_cast<int>((deadline - Clock::now()) / std::chrono::milliseconds(1));
    if (timeout_ms <= 0 || poll(&socket, 1, timeout_ms) <= 0) {
      throw SqlException(sqlstate::kCannotConnectNow,
                         fmt::format("the login at {}:{} timed out", PQhost(connection), PQport(connection)));
    }
  }
}

}  // namespace

AdminConnection open_admin_connection(const ClusterConfig& config, const NodeConfig& node,
                                      Duration statement_timeout) {
  const std::filesystem::path& certificate_path = config.tls_certificate_file;
  const bool uses_tls = !certificate_path.empty();
  const Certificate pinned_certificate = load_certificate_without_binding(certificate_path);
  const std::string host = get_reachable_address(node, node.sql_address).host;
  const int64_t timeout_ms = std::chrono::ceil<std::chrono::milliseconds>(statement_timeout).count();
  AdminConnection connection = start_connection(
      {{"host", host},
       {"port", std::to_string(node.sql_address.port)},
       {"dbname", config.name},
       {"user", "admin"},
       {"password", config.admin_password},
       {"sslmode", uses_tls ? "require" : "disable"},
       {"sslrootcert", kAbsentFile},
       {"sslcert", kAbsentFile},
       {"channel_binding", uses_tls && !pinned_certificate ? "require" : "disable"},
       {"gssencmode", "disable"},
       {"target_session_attrs", "any"},
       {"options", fmt::format("-c statement_timeout={}", std::max<int64_t>(timeout_ms, 1))}});
  finish_login(connection.get(), [&](const SSL& tls) {
    if (!pinned_certificate) return;
    const X509* certificate = SSL_get0_peer_certificate(&tls);
    if (certificate != nullptr && (X509_cmp(certificate, pinned_certificate.get()) == 0 ||
                                   has_trusted_issuer(tls, certificate_path, host)))
      return;
    throw SqlException(
        sqlstate::kInvalidAuthorizationSpecification,
        fmt::format(
            "the certificate of node {} is not in {}, nor issued for {} by a certificate in that file",
            node.name, certificate_path.string(), host));
  });
  return connection;
}

void throw_connection_error(const char* sqlstate, const PGconn* connection) {
  throw SqlException(sqlstate, std::string(absl::StripAsciiWhitespace(PQerrorMessage(connection))));
}

}  // namespace quorate::cli
