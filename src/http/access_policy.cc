#include "http/access_policy.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <openssl/crypto.h>

#include <algorithm>

#include "base/derived_keys.h"

namespace quorate::http {
namespace {

// Returns an empty string if `authorization` has neither scheme, or is malformed.
std::string parse_token(std::string_view authorization) {
  const size_t space_index = authorization.find(' ');
  if (space_index == std::string_view::npos) return {};
  const std::string scheme(authorization.substr(0, space_index));
  std::string credentials(authorization.substr(space_index + 1));
  if (absl::EqualsIgnoreCase(scheme, "Bearer")) return credentials;
  std::string user_and_password;
  if (!absl::EqualsIgnoreCase(scheme, "Basic") || !absl::Base64Unescape(credentials, &user_and_password))
    return {};
  const size_t colon_index = user_and_password.find(':');
  return colon_index == std::string::npos ? "" : user_and_password.substr(colon_index + 1);
}

}  // namespace

AccessPolicy::AccessPolicy(const ClusterConfig& config)
    : allows_anonymous_clients_(config.allow_anonymous_monitoring),
      tokens_{derive_monitoring_token(config.secret)} {
  if (config.accepted_secret) tokens_.push_back(derive_monitoring_token(*config.accepted_secret));
}

bool AccessPolicy::is_authorized(bool is_local_client, std::string_view authorization) const {
  if (is_local_client || allows_anonymous_clients_) return true;
  const std::string token = parse_token(authorization);
  return std::ranges::any_of(tokens_, [&](const std::string& expected) {
    return token.size() == expected.size() && CRYPTO_memcmp(token.data(), expected.data(), token.size()) == 0;
  });
}

node::Status make_anonymous_status(const node::Status& status) {
  return {.name = status.name,
          .site = status.site,
          .role = status.role,
          .term = status.term,
          .master = status.master,
          .commit_index = status.commit_index,
          .applied_index = status.applied_index,
          .checkpoint_index = status.checkpoint_index,
          .pending_job_count = status.pending_job_count,
          .can_serve = status.can_serve,
          .can_vote = status.can_vote};
}

}  // namespace quorate::http
