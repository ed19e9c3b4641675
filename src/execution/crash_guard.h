// Attributes a crash to the work that the thread was executing, so that this work does not crash one node
// after another.
#pragma once

#include <absl/functional/function_ref.h>

#include "base/error.h"

namespace quorate::execution {

// Call once, after set_fatal_error_handler. Without it, a CrashGuard has no effect.
void install_crash_handler();

// If its thread gets a fatal signal, that thread stops for good, as do all that reach halt_if_crashed.
// Another one calls `on_crash` with the work's error, and then the fatal error handler. The process ends if
// they do not finish in time.
class CrashGuard {
 public:
  // `on_crash` must outlive the guard.
  explicit CrashGuard(absl::FunctionRef<void(const Error&)> on_crash);
  CrashGuard(const CrashGuard&) = delete;
  ~CrashGuard();

  void report_crash(const Error& error) const { on_crash_(error); }

 private:
  absl::FunctionRef<void(const Error&)> on_crash_;
};

// Whether an exception from an execution is caused by its work, not by the node or its worker pool.
bool is_failure_of_work(const std::exception& exception);
// The error of work that crashed, or threw an exception other than SqlException.
Error make_crash_error(std::string_view cause);

}  // namespace quorate::execution
