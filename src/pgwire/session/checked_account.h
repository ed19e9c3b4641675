// The account that a client's password was checked against.
#pragma once

#include "node/database.h"
#include "pgwire/errors.h"

namespace quorate::pgwire {

struct CheckedAccount {
  std::string name;
  sql::User user;
  uint64_t schema_version = 0;  // Until it changes, neither does `user`.

  // Throws unless `stored_user` is the one that logged in.
  void check_generation(const std::optional<sql::User>& stored_user) const {
    sql::check_user_generation(name, stored_user ? std::optional(stored_user->generation) : std::nullopt,
                               user.generation);
  }
};

// Throws unless the client of `account` may read the new snapshot `transaction`.
inline void check_snapshot_access(node::LocalTransaction& transaction, const CheckedAccount& account) {
  account.check_generation(transaction.find_user(account.name));
}

}  // namespace quorate::pgwire
