#pragma once

#include <string>
#include <string_view>

namespace quorate::pgwire {

// Applies SASLprep (RFC 4013) as PostgreSQL and libpq do. Like them, it returns a password that SASLprep
// rejects unchanged.
std::string normalize_password(std::string_view password);

}  // namespace quorate::pgwire
