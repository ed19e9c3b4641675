#pragma once

#include <absl/container/btree_set.h>

#include <thread>

#include "pgwire/server/connection.h"
#include "pgwire/server/poller.h"

namespace quorate::pgwire {

// A thread and the logged-in connections that it serves. A connection is named by its process ID.
class IoThread {
 public:
  // Sets resources.mailbox.
  IoThread(std::string thread_name, SessionResources resources);
  ~IoThread();

  // These are thread-safe.
  void add_client(AdmittedClient client);
  void cancel(CancelKey key);
  void stop();

  // These are for the thread's connections.
  SessionResources& get_resources() { return resources_; }
  Poller& get_poller() { return poller_; }
  std::span<char> get_read_buffer() { return read_buffer_; }
  void schedule_update(uint32_t process_id) { scheduled_process_ids_.push_back(process_id); }
  // TimePoint::max() stands for no timer.
  void move_timer(uint32_t process_id, TimePoint old_expiry, TimePoint new_expiry);

 private:
  void run_event_loop();
  void expire_timers();
  // Calls `method` if the connection exists, and destroys the connection if that closed it.
  template <typename... Arguments>
  void call_connection(uint32_t process_id, void (Connection::*method)(Arguments...), Arguments... arguments);

  Poller poller_;
  SessionResources resources_;
  std::array<char, 64 * kKiB> read_buffer_{};
  absl::btree_set<std::pair<TimePoint, uint32_t>> timers_;
  std::vector<uint32_t> scheduled_process_ids_;
  absl::flat_hash_map<uint32_t, std::unique_ptr<Connection>> connections_;
  bool is_stopping_ = false;
  bool is_exiting_ = false;
  std::jthread thread_;
};

}  // namespace quorate::pgwire
