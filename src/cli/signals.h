// SIGTERM and SIGINT as events that one thread waits for.
#pragma once

#include <poll.h>
#include <sys/signalfd.h>

#include <csignal>

#include "base/descriptor.h"

namespace quorate::cli {

class TerminationSignals {
 public:
  // Blocks the signals in this thread and in the threads that it starts later.
  TerminationSignals() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGTERM);
    sigaddset(&signals_, SIGINT);
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
    descriptor_ = Descriptor(signalfd(-1, &signals_, SFD_CLOEXEC), "signalfd");
  }

  // Both leave the signal pending, so that it survives execv.
  void wait_until_pending() const { poll_signals(-1); }
  bool is_pending() const { return poll_signals(0); }

  // Returns after the first signal. A second one then ends the process at once.
  void wait_for_signal() const {
    int signal_number = 0;
    sigwait(&signals_, &signal_number);
    pthread_sigmask(SIG_UNBLOCK, &signals_, nullptr);
  }

 private:
  bool poll_signals(int timeout_ms) const {
    pollfd request{.fd = descriptor_.get_number(), .events = POLLIN};
    return TEMP_FAILURE_RETRY(poll(&request, 1, timeout_ms)) > 0;
  }

  Descriptor descriptor_;
  sigset_t signals_;
};

}  // namespace quorate::cli
