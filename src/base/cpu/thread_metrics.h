#pragma once

namespace quorate {

// Raises the counters of each thread name's CPU time, time in a run queue and time slices to the kernel's
// current values. What a thread has used between the last call and its exit is lost. Thread-safe.
void update_thread_metrics();

}  // namespace quorate
