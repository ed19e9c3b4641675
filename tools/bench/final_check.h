// The checks that end every run.
#pragma once

#include "tools/bench/checker.h"
#include "tools/bench/sql_client.h"

namespace quorate::bench {

// Markers are rows of a table. They order the steps of several processes, and show that a node has caught up.
void write_marker(SqlClient& client, const std::string& name);
// Throws std::runtime_error if the marker does not appear within 10 minutes.
bool has_marker(SqlClient& client, const std::string& name);
void wait_for_marker(SqlClient& client, const std::string& name);

// Waits for the jobs to drain, then checks every range on every node. `marker` must be new. Throws
// SqlError if a node stays unavailable.
void check_all_nodes(const Topology& topology, const Checker& checker, const std::string& marker,
                     Violations& violations);

}  // namespace quorate::bench
