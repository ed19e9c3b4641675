// The account that a client's password was checked against.
#pragma once

#include "node/database.h"
#include "pgwire/errors.h"

namespace quorate::pgwire {

struct CheckedAccount {
  std::string name;
  sql::User user;
  uint64_t schema_version = 0;  // Until it changes, neither does `user`.
  bool is_confirmed = true;     // False if the snapshot may have been stale, because the node had no quorum.

  // Throws unless `stored_user` is the one that logged in.
  void check_generation(const std::optional<sql::User>& stored_user) const {
    sql::check_user_generation(name, stored_user ? std::optional(stored_user->generation) : std::nullopt,
                               user.generation);
  }
};

// Throws unless the client of `account` may read the new snapshot `transaction`.
inline void check_snapshot_access(node::LocalTransaction& transaction, const CheckedAccount& account) {
  const std::optional<sql::User> user = transaction.find_user(account.name);
  account.check_generation(user);
  if (!account.is_confirmed && user->scram_verifier != account.user.scram_verifier)
    throw SqlException(make_authentication_error(account.name).error);
}

}  // namespace quorate::pgwire
