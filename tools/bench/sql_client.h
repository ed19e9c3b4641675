// Blocking SQL for everything but the load itself.
#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "tools/bench/server_connection.h"
#include "tools/bench/sql_result.h"
#include "tools/bench/topology.h"

namespace quorate::bench {

// A connection to one of `nodes` that reconnects, and moves to the next node, after a transient failure.
// Not thread-safe.
class SqlClient {
 public:
  SqlClient(const Topology& topology, std::vector<NodeConfig> nodes,
            std::chrono::milliseconds timeout = std::chrono::minutes(2))
      : topology_(topology), nodes_(std::move(nodes)), timeout_(timeout) {}

  // Retries transient failures until the timeout, so `statement` must be safe to repeat. `copy_data` is
  // the input of a COPY. Throws SqlError.
  SqlResult execute(const std::string& statement, std::string_view copy_data = {});
  // Passes each line of a COPY TO in `statements` to `on_line`, and returns the rows of the others. It
  // retries nothing.
  using LineHandler = std::function<void(std::string_view)>;
  SqlResult execute_copy_out(const std::string& statements, const LineHandler& on_line) {
    return execute_once(statements, {}, Clock::now() + timeout_, on_line);
  }

 private:
  SqlResult execute_once(const std::string& statement, std::string_view copy_data, TimePoint deadline,
                         const LineHandler& on_line = nullptr);

  const Topology& topology_;
  std::vector<NodeConfig> nodes_;
  std::chrono::milliseconds timeout_;
  size_t node_index_ = 0;
  std::optional<ServerConnection> connection_;
};

}  // namespace quorate::bench
