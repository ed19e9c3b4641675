#include "base/crash_state.h"

#include <unistd.h>

#include <atomic>

namespace quorate {
namespace {

constinit std::atomic<bool> has_crashed = false;
constinit thread_local bool is_exempt = false;

}  // namespace

void mark_process_crashed() {
  has_crashed = true;
}

void halt_if_crashed() {
  while (has_crashed && !is_exempt) pause();
}

void exempt_thread_from_crash_halt() {
  is_exempt = true;
}

}  // namespace quorate
