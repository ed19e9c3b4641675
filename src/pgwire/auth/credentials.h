#pragma once

#include "base/cluster_config.h"
#include "pgwire/auth/scram.h"
#include "sql/executor.h"

namespace quorate::pgwire {

// Makes and selects the password verifiers of a cluster. Immutable.
//
// A salt is a hash of the user name and the password, keyed with the cluster's secret. So it changes with the
// password, and yet a retried CREATE USER is the same command. An unknown user has a constant salt too.
class Credentials {
 public:
  explicit Credentials(const ClusterConfig& cluster);

  // Returns the text to store for `password`, which may already be a verifier. Takes a few milliseconds.
  // It keeps the verifier of the stored `user` if that matches, for the secret may have changed since.
  // Throws for an MD5 hash, unless `may_be_retry` and an earlier release has made it the password of `user`.
  std::string hash_password(const std::string& user_name, const std::string& password,
                            const std::optional<sql::User>& user = std::nullopt,
                            bool may_be_retry = false) const;

  // Identifies the password of a request under any secret, as sql::kPasswordDigestSetting. It is as slow.
  static std::string hash_request_password(const std::string& request_key, const std::string& password);

  // `user` is the stored user, if there is one. No password matches the verifier of a user without one.
  ScramVerifier get_verifier(const std::string& user_name, const std::optional<sql::User>& user) const;

 private:
  std::string make_salt(const std::string& input) const;
  ScramVerifier make_verifier(const std::string& user_name, const std::string& password) const;

  std::string salt_key_;
  ScramVerifier first_admin_verifier_;
};

}  // namespace quorate::pgwire
