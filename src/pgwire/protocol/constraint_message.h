#pragma once

#include <string>

#include "base/error.h"

namespace quorate::pgwire {

// Returns the message of `error`, with PostgreSQL's wording in place of SQLite's for a violated constraint.
// Libraries such as Hibernate read the constraint's name from it. Recorded results keep SQLite's wording, so
// that no digest depends on this one.
std::string format_client_message(const Error& error);

}  // namespace quorate::pgwire
