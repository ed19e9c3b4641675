// Child processes that do not outlive their parent.
#pragma once

#include <sched.h>
#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <mutex>
#include <string>
#include <vector>

#include "base/descriptor.h"

namespace quorate::dev {

// A helper process that waits for this one to end, by any signal or by finish(). It then kills the
// registered processes and removes a directory. Thread-safe.
class CleanupProcess {
 public:
  // An empty `directory` removes nothing.
  explicit CleanupProcess(const std::filesystem::path& directory);
  ~CleanupProcess() { finish(); }

  // Registers the calling process, a child of this one. Async-signal-safe. Fails after finish().
  bool register_current_process() const;
  // Cleans up now, and waits until that is complete.
  void finish();

 private:
  Descriptor socket_;
  pid_t process_id_;
  std::once_flag finish_flag_;
};

// Not thread-safe. The destructor kills the process and waits for it.
class ChildProcess {
 public:
  // Starts `executable` in its own process group, with `arguments` from argv[0] on, and its output
  // appended to `log_path`. Throws std::system_error. In its own session it would also be a scheduling group,
  // whose light threads wait longest. See journal/scheduling.md.
  ChildProcess(const std::filesystem::path& executable, std::vector<std::string> arguments,
               const std::filesystem::path& log_path, const cpu_set_t& cpus, const CleanupProcess& cleanup);
  ChildProcess(const ChildProcess&) = delete;
  ChildProcess& operator=(const ChildProcess&) = delete;
  ~ChildProcess();

  pid_t get_id() const { return process_id_; }
  void send_signal(int signal_number) const;
  // Sends SIGSTOP, and waits until all threads have stopped.
  void pause() const;
  bool is_paused() const;
  // Returns whether the process has exited within `timeout`.
  bool wait_for_exit(std::chrono::milliseconds timeout) const;
  // Waits for the exit. Returns -1 after a fatal signal.
  int wait_for_exit_code() const;

 private:
  pid_t process_id_;  // Stays valid, because only the destructor reaps the process.
  Descriptor exit_descriptor_;
};

}  // namespace quorate::dev
