// Makes a process that a signal ends name that signal.
#pragma once

#include <csignal>

namespace quorate {

// From now on, each catchable signal that ends the process first writes its name, its thread and its sender
// or fault address to stderr. An ignored signal stays ignored. Call once, before other handlers are
// installed.
void install_fatal_signal_reporter();

// Lets signal handlers run on the calling thread after its stack has overflowed. Idempotent.
void install_signal_stack();

// For a signal handler: restores `action`, which then gets the signal with the same `information` when the
// handler returns. Async-signal-safe.
void forward_signal(const siginfo_t& information, const struct sigaction& action);

}  // namespace quorate
