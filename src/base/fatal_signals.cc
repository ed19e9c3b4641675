#include "base/fatal_signals.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <memory>

#include "base/check.h"
#include "base/types.h"

namespace quorate {
namespace {

// The standard signals whose default action ends the process, except for SIGKILL: see signal(7).
constexpr std::array kTerminatingSignals = {
    SIGHUP,  SIGINT,  SIGQUIT, SIGILL,    SIGTRAP, SIGABRT, SIGBUS,    SIGFPE,  SIGUSR1, SIGSEGV, SIGUSR2,
    SIGPIPE, SIGALRM, SIGTERM, SIGSTKFLT, SIGXCPU, SIGXFSZ, SIGVTALRM, SIGPROF, SIGPOLL, SIGPWR,  SIGSYS};
constexpr size_t kSignalStackBytes = 64 * kKiB;
// A full pipe on stderr must not keep the process alive.
constexpr int kWriteTimeoutMs = 100;

class SignalStack {
 public:
  SignalStack() {
    const stack_t stack{.ss_sp = memory_->data(), .ss_size = memory_->size()};
    QUORATE_CHECK(sigaltstack(&stack, &previous_stack_) == 0);
  }
  SignalStack(const SignalStack&) = delete;
  ~SignalStack() { sigaltstack(&previous_stack_, nullptr); }

 private:
  using Memory = std::array<char, kSignalStackBytes>;

  std::unique_ptr<Memory> memory_ = std::make_unique_for_overwrite<Memory>();
  stack_t previous_stack_{};
};

std::array<struct sigaction, NSIG> previous_actions;

// Neither allocates nor locks, so it cannot use the logger.
void report_signal(int signal_number, siginfo_t* information, void* /*context*/) {
  // The kernel does not let kill() end the first process of a PID namespace: see pid_namespaces(7).
  if (getpid() == 1 && information->si_code == SI_USER) return;
  std::array<char, 16> thread_name{};
  prctl(PR_GET_NAME, thread_name.data());
  fmt::memory_buffer line;  // The line fits its inline storage.
  fmt::format_to(fmt::appender(line), "fatal signal SIG{} in thread {}", sigabbrev_np(signal_number),
                 thread_name.data());
  if (information->si_code == SI_USER || information->si_code == SI_TKILL) {
    fmt::format_to(fmt::appender(line), ", sent by process {}", information->si_pid);
  } else if (signal_number == SIGSEGV || signal_number == SIGBUS) {
    fmt::format_to(fmt::appender(line), ", at address {}", information->si_addr);
  }
  line.push_back('\n');
  if (pollfd request{.fd = STDERR_FILENO, .events = POLLOUT}; poll(&request, 1, kWriteTimeoutMs) > 0) {
    std::ignore = write(STDERR_FILENO, line.data(), line.size());
  }
  forward_signal(*information, previous_actions[signal_number]);
}

}  // namespace

void install_fatal_signal_reporter() {
  struct sigaction action{};
  action.sa_sigaction = report_signal;
  action.sa_flags = SA_ONSTACK | SA_SIGINFO;
  for (const int signal_number : kTerminatingSignals) {
    QUORATE_CHECK(sigaction(signal_number, nullptr, &previous_actions[signal_number]) == 0);
    if (previous_actions[signal_number].sa_handler == SIG_IGN) continue;
    QUORATE_CHECK(sigaction(signal_number, &action, nullptr) == 0);
  }
}

void install_signal_stack() {
  thread_local const SignalStack signal_stack;
}

void forward_signal(const siginfo_t& information, const struct sigaction& action) {
  sigaction(information.si_signo, &action, nullptr);
  syscall(SYS_rt_tgsigqueueinfo, getpid(), gettid(), information.si_signo, &information);
}

}  // namespace quorate
