// How often this process has executed CREATE USER for each name, whether or not it committed. Users have no
// ID, so this is how a connection notices that its name may now be another user's. Thread-safe.
#pragma once

#include <cstdint>
#include <string>

namespace quorate::sql {

void record_user_creation(const std::string& name);
uint64_t count_user_creations(const std::string& name);

}  // namespace quorate::sql
