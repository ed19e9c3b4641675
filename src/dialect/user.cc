#include "dialect/user.h"

#include <fmt/format.h>

#include "base/sqlstate.h"

namespace quorate::sql {

void check_user_generation(const std::string& name, std::optional<int64_t> stored_generation,
                           std::optional<int64_t> login_generation) {
  if (!stored_generation) throw make_missing_user_error(name);
  if (login_generation && login_generation != stored_generation) {
    throw SqlException(sqlstate::kInvalidPassword,
                       fmt::format("user \"{}\" was dropped after this connection logged in", name));
  }
}

SqlException make_missing_user_error(std::string_view name) {
  return {sqlstate::kInvalidAuthorizationSpecification, fmt::format("user \"{}\" does not exist", name)};
}

SqlException make_missing_role_error(std::string_view operation, Role required_role, std::string_view user) {
  return {sqlstate::kInsufficientPrivilege,
          fmt::format("permission denied: {} needs the role {}, which user \"{}\" lacks", operation,
                      required_role == Role::kAdmin ? "admin" : "read_write", user)};
}

bool is_missing_write_role(const Error& error) {
  return error.sqlstate == sqlstate::kInsufficientPrivilege &&
         error.message.find(" needs the role read_write,") != std::string::npos;
}

}  // namespace quorate::sql
