// After a fatal signal the heap may be corrupt, so the process must no longer store anything, vote, or hand
// out the result of an execution. It runs on only to report the crash.
#pragma once

namespace quorate {

// Async-signal-safe.
void mark_process_crashed();
// Never returns once the process has crashed, unless the calling thread is exempt.
void halt_if_crashed();
// For the thread that reports the crash.
void exempt_thread_from_crash_halt();

}  // namespace quorate
