#pragma once

#include <condition_variable>
#include <mutex>
#include <thread>
#include <vector>

#include "tools/bench/login.h"

namespace quorate::bench {

// Opens connections to one node on background threads, because a login takes several round trips, and with
// TLS milliseconds of CPU time. Thread-safe.
class Connector {
 public:
  Connector(const Topology& topology, NodeConfig node, size_t thread_count);
  ~Connector();

  // Returns up to `missing_count` open connections, and starts to open the rest.
  std::vector<ServerConnection> take_connections(size_t missing_count);
  std::string get_last_error() const;

 private:
  void open_connections();

  const Topology& topology_;
  const NodeConfig node_;
  mutable std::mutex mutex_;
  std::condition_variable changed_;
  bool is_stopping_ = false;
  size_t missing_count_ = 0;  // Including opening_count_ and opened_.
  size_t opening_count_ = 0;
  std::vector<ServerConnection> opened_;
  std::string last_error_;
  std::vector<std::jthread> threads_;
};

}  // namespace quorate::bench
