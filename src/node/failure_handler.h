#pragma once

#include <exception>
#include <functional>

#include "node/data_directory.h"

namespace quorate::node {

// Answers a failure that the node cannot run on with: it restarts, and recovers as after a crash. Corrupt
// files go into quarantine first, so that it recovers from its peers. Without peers the files stay, and the
// process ends, as it does for a ConfigError. `directory` is null if it could not be opened.
[[noreturn]] void handle_node_failure(const std::exception& error, const DataDirectory* directory,
                                      bool has_peers, const std::function<void()>& restart_process);

// Tells a restart after a failure from one that installs a snapshot.
bool has_node_failed();

}  // namespace quorate::node
