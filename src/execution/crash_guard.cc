#include "execution/crash_guard.h"

#include <semaphore.h>

#include <csignal>
#include <cstring>

#include "base/check.h"
#include "base/crash_state.h"
#include "base/fatal_signals.h"
#include "base/sqlstate.h"
#include "base/thread.h"
#include "execution/attempt.h"

namespace quorate::execution {
namespace {

constexpr std::array kFatalSignals = {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT};
// The stopped thread may hold a lock that the report needs.
constexpr unsigned kReportTimeoutSeconds = 5;

thread_local const CrashGuard* current_guard = nullptr;
std::array<struct sigaction, NSIG> previous_actions;
std::atomic<const CrashGuard*> crashed_guard = nullptr;
std::atomic<int> crash_signal = 0;
sem_t crash_semaphore;

// Calls only async-signal-safe functions.
void handle_fatal_signal(int signal_number, siginfo_t* information, void* /*context*/) {
  if (current_guard != nullptr) {
    mark_process_crashed();
    if (const CrashGuard* expected = nullptr;
        crashed_guard.compare_exchange_strong(expected, current_guard)) {
      crash_signal = signal_number;
      sem_post(&crash_semaphore);
    }
    for (unsigned seconds = kReportTimeoutSeconds; seconds > 0;) seconds = sleep(seconds);
  }
  forward_signal(*information, previous_actions[signal_number]);
}

void report_first_crash() {
  exempt_thread_from_crash_halt();
  while (sem_wait(&crash_semaphore) != 0) continue;
  const Error error = make_crash_error(sigdescr_np(crash_signal));
  crashed_guard.load()->report_crash(error);
  report_fatal_error(SqlException(error));
}

}  // namespace

void install_crash_handler() {
  QUORATE_CHECK(sem_init(&crash_semaphore, 0, 0) == 0);
  start_thread("crash", report_first_crash).detach();
  struct sigaction action{};
  action.sa_sigaction = handle_fatal_signal;
  action.sa_flags = SA_ONSTACK | SA_SIGINFO;
  for (const int signal_number : kFatalSignals) {
    QUORATE_CHECK(sigaction(signal_number, &action, &previous_actions[signal_number]) == 0);
  }
}

CrashGuard::CrashGuard(absl::FunctionRef<void(const Error&)> on_crash) : on_crash_(on_crash) {
  current_guard = this;
}

CrashGuard::~CrashGuard() {
  current_guard = nullptr;
}

bool is_failure_of_work(const std::exception& exception) {
  return dynamic_cast<const AttemptAbandoned*>(&exception) == nullptr &&
         dynamic_cast<const StorageError*>(&exception) == nullptr &&
         dynamic_cast<const std::bad_alloc*>(&exception) == nullptr;
}

Error make_crash_error(std::string_view cause) {
  return {sqlstate::kInternalError, fmt::format("the command crashed its executor: {}", cause)};
}

}  // namespace quorate::execution
