#include "pgwire/auth/credentials.h"

#include <absl/strings/escaping.h>

#include "base/derived_keys.h"
#include "base/sqlstate.h"

namespace quorate::pgwire {
namespace {

constexpr const char* kAdminName = "admin";
constexpr size_t kSaltBytes = 16;

// PostgreSQL takes a password of this form for a hash.
bool is_md5_hash(std::string_view password) {
  constexpr std::string_view kPrefix = "md5";
  constexpr size_t kDigitCount = 32;
  return password.size() == kPrefix.size() + kDigitCount && password.starts_with(kPrefix) &&
         password.find_first_not_of("0123456789abcdef", kPrefix.size()) == std::string_view::npos;
}

}  // namespace

Credentials::Credentials(const ClusterConfig& cluster)
    : salt_key_(compute_hmac(cluster.secret, "SCRAM salts")),
      first_admin_verifier_(make_verifier(kAdminName, cluster.admin_password)) {}

std::string Credentials::make_salt(const std::string& input) const {
  return compute_hmac(salt_key_, input).substr(0, kSaltBytes);
}

// The salt is public, so it depends on the password only through the slow key derivation. The NUL byte keeps
// its input apart from every user name.
ScramVerifier Credentials::make_verifier(const std::string& user_name, const std::string& password) const {
  const std::string password_hash = derive_verifier(password, make_salt(user_name)).stored_key;
  return derive_verifier(password, make_salt('\0' + password_hash));
}

std::string Credentials::hash_password(const std::string& user_name, const std::string& password,
                                       const std::optional<sql::User>& user, bool may_be_retry) const {
  if (parse_verifier(password)) return password;
  if (const auto stored = user ? parse_verifier(user->scram_verifier) : std::nullopt;
      stored && (may_be_retry || !is_md5_hash(password)) && stored->iteration_count == kScramIterationCount &&
      derive_verifier(password, stored->salt).stored_key == stored->stored_key) {
    return user->scram_verifier;
  }
  if (is_md5_hash(password)) {
    throw SqlException(Error{.sqlstate = sqlstate::kFeatureNotSupported,
                             .message = "an MD5 password hash is not supported",
                             .hint = "Give the password itself, or its SCRAM-SHA-256 verifier."});
  }
  return format_verifier(make_verifier(user_name, password));
}

std::string Credentials::hash_request_password(const std::string& request_key, const std::string& password) {
  return absl::BytesToHexString(derive_verifier(password, request_key).stored_key);
}

ScramVerifier Credentials::get_verifier(const std::string& user_name,
                                        const std::optional<sql::User>& user) const {
  if (user) {
    if (user_name == kAdminName && user->scram_verifier.empty()) return first_admin_verifier_;
    if (auto verifier = parse_verifier(user->scram_verifier)) return std::move(*verifier);
  }
  const std::string unknown_key = make_random_bytes(first_admin_verifier_.stored_key.size());
  return {kScramIterationCount, make_salt(user_name), unknown_key, unknown_key};
}

}  // namespace quorate::pgwire
