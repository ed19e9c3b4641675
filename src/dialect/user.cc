#include "dialect/user.h"

#include <fmt/format.h>

#include "base/sqlstate.h"

namespace quorate::sql {

void check_user_generation(const std::string& name, std::optional<int64_t> stored_generation,
                           std::optional<int64_t> login_generation) {
  if (!stored_generation) {
    throw SqlException(sqlstate::kInvalidAuthorizationSpecification,
                       fmt::format("user \"{}\" does not exist", name));
  }
  if (login_generation && login_generation != stored_generation) {
    throw SqlException(sqlstate::kInvalidPassword,
                       fmt::format("user \"{}\" was dropped after this connection logged in", name));
  }
}

}  // namespace quorate::sql
