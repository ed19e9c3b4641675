#pragma once

#include <exception>
#include <functional>

#include "node/data_directory.h"

namespace quorate::node {

// The node has one answer to a failure of its own: it restarts, and recovers as after a crash. If its
// data is corrupt, it recovers as if its disk were empty. A ConfigError ends the process instead.
[[noreturn]] void handle_node_failure(const std::exception& error, const DataDirectory& directory,
                                      const std::function<void()>& restart_process);

// Tells a restart after a failure from one that installs a snapshot.
bool has_node_failed();

}  // namespace quorate::node
