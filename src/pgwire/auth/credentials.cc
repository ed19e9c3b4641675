#include "pgwire/auth/credentials.h"

namespace quorate::pgwire {
namespace {

constexpr const char* kAdminName = "admin";
constexpr size_t kSaltBytes = 16;

}  // namespace

Credentials::Credentials(const ClusterConfig& cluster)
    : salt_key_(compute_hmac(cluster.secret, "SCRAM salts")),
      first_admin_verifier_(derive_verifier(cluster.admin_password, make_salt(kAdminName))) {}

std::string Credentials::make_salt(const std::string& user_name) const {
  return compute_hmac(salt_key_, user_name).substr(0, kSaltBytes);
}

std::string Credentials::hash_password(const std::string& user_name, const std::string& password) const {
  if (parse_verifier(password)) return password;
  return format_verifier(derive_verifier(password, make_salt(user_name)));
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
