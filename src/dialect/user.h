// A user as a snapshot holds it.
#pragma once

#include "base/error.h"
#include "dialect/syntax/statement.h"

namespace quorate::sql {

struct User {
  std::string scram_verifier;  // In PostgreSQL's format; empty for `admin` until its password is set.
  Role role = Role::kAdmin;
  int64_t generation = 0;       // Tells this user from the dropped users of the same name.
  bool has_own_schema = false;  // One has the user's name, so "$user" in a search path leads to it.
};

// Throws 28000 if `stored_generation` is absent because there is no such user, and 28P01 if it differs from
// `login_generation`.
void check_user_generation(const std::string& name, std::optional<int64_t> stored_generation,
                           std::optional<int64_t> login_generation);

SqlException make_missing_user_error(std::string_view name);
SqlException make_missing_role_error(std::string_view operation, Role required_role, std::string_view user);
// Whether `error` is such an error for the role read_write.
bool is_missing_write_role(const Error& error);

}  // namespace quorate::sql
