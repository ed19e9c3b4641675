#pragma once

#include "base/semantics.h"
#include "transport/transport.h"

namespace quorate::node {

// The semantics of this binary with the shared libraries that it has loaded.
const Semantics& get_current_semantics();
uint64_t get_semantics_hash();

// What this process tells its peers in the hello.
transport::FormatVersions get_format_versions();

}  // namespace quorate::node
