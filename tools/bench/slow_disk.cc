#include "tools/bench/slow_disk.h"

#include <fmt/format.h>
#include <sys/ptrace.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <filesystem>
#include <fstream>
#include <future>

namespace quorate::bench {
namespace {

constexpr int kSystemCallStopSignal = SIGTRAP | 0x80;

pid_t find_log_thread(pid_t process_id) {
  for (const auto& task : std::filesystem::directory_iterator(fmt::format("/proc/{}/task", process_id))) {
    std::string name;
    std::getline(std::ifstream(task.path() / "comm"), name);
    if (name == "log") return std::stoi(task.path().filename());
  }
  throw std::runtime_error(fmt::format("process {} has no log thread", process_id));
}

bool is_entering_flush(pid_t thread_id) {
  __ptrace_syscall_info call{};
  ptrace(PTRACE_GET_SYSCALL_INFO, thread_id, sizeof call, &call);
  return call.op == PTRACE_SYSCALL_INFO_ENTRY && call.entry.nr == SYS_fdatasync;
}

// Stops the thread at each system call. Under load these are frequent, so `stop_token` is seen soon.
void delay_flushes(const std::stop_token& stop_token, pid_t thread_id, Duration flush_delay) {
  ptrace(PTRACE_INTERRUPT, thread_id, nullptr, nullptr);
  for (int status = 0; waitpid(thread_id, &status, __WALL) == thread_id && WIFSTOPPED(status);) {
    const bool is_system_call = WSTOPSIG(status) == kSystemCallStopSignal;
    if (is_system_call && is_entering_flush(thread_id)) std::this_thread::sleep_for(flush_delay);
    const bool is_event = status >> 16 != 0;
    const intptr_t pending_signal = is_system_call || is_event ? 0 : WSTOPSIG(status);
    if (stop_token.stop_requested()) {
      ptrace(PTRACE_DETACH, thread_id, nullptr, pending_signal);
      return;
    }
    ptrace(PTRACE_SYSCALL, thread_id, nullptr, pending_signal);
  }
}

}  // namespace

SlowDisk::SlowDisk(pid_t process_id, Duration flush_delay) {
  const pid_t thread_id = find_log_thread(process_id);
  std::promise<int> attached;
  std::future<int> attach_error = attached.get_future();
  // Only the thread that has attached may make further ptrace requests.
  tracer_ = std::jthread([=, attached = std::move(attached)](const std::stop_token& stop_token) mutable {
    const bool is_attached = ptrace(PTRACE_SEIZE, thread_id, nullptr, PTRACE_O_TRACESYSGOOD) == 0;
    attached.set_value(is_attached ? 0 : errno);
    if (is_attached) delay_flushes(stop_token, thread_id, flush_delay);
  });
  if (const int error = attach_error.get(); error != 0) {
    throw std::system_error(error, std::generic_category(), fmt::format("trace thread {}", thread_id));
  }
}

}  // namespace quorate::bench
