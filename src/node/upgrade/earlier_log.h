#pragma once

#include <atomic>

namespace quorate::node {

// Set once this node has received a command of an earlier release, as an empty node does from an upgraded
// cluster's log. It then needs a snapshot like a node that has diverged, although its data is not at fault.
inline std::atomic<bool> has_received_earlier_command = false;

}  // namespace quorate::node
