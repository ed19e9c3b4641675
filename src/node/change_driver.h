#pragma once

#include <thread>

#include "node/database.h"

namespace quorate::node {

// A thread that advances one stepped change, for as long as this node is the master. See
// sql/long_changes/stepped_change.h. Its steps apply only while no later driver has taken over, so a driver
// that outlives its master is harmless.
class ChangeDriverThread {
 public:
  // The steps use `connection_id`, which nothing else may use.
  ChangeDriverThread(Database& database, int64_t change_id, ConnectionId connection_id);
  ChangeDriverThread(const ChangeDriverThread&) = delete;
  // Stops the thread, and waits for it.
  ~ChangeDriverThread();

  // Neither blocks.
  void request_stop();
  bool is_finished() const;

 private:
  struct Events;
  class Driver;

  const std::shared_ptr<Events> events_;
  std::jthread thread_;
};

}  // namespace quorate::node
