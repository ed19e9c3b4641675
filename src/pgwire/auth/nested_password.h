#pragma once

#include <string_view>

namespace quorate::pgwire {

// Throws 0A000 if the statement `text`, which is not itself CREATE USER or ALTER USER, would set a password,
// as in the body of DO. Only those two have their password hashed, so this one would enter the log as it is.
void check_nested_password_absent(std::string_view text);

}  // namespace quorate::pgwire
