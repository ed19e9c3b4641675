// Whether this process has read stored data that fails its checksum. The node keeps running, and replaces
// its state only once it has received a peer's. Thread-safe.
#pragma once

#include <absl/functional/function_ref.h>

#include <functional>

#include "base/error.h"

namespace quorate::storage {

// Logs `error`, unless the previous report was the same.
void report_damage(const CorruptionError& error);
bool has_damage();
// Counts damage that needs no snapshot for its repair. report_damage counts too.
void count_damage();
// `observer` runs once, at the first count, or now if there has been one.
void set_damage_observer(std::function<void()> observer);
// Runs background work that the node can do without, and reports any damage that ends it.
void run_tolerating_damage(absl::FunctionRef<void()> work);

// Whether a peer may have an intact copy. False at first.
void set_is_repair_possible(bool is_possible);
bool is_repair_possible();
// Whether there is damage, and a repair is possible.
bool is_awaiting_repair();

}  // namespace quorate::storage
