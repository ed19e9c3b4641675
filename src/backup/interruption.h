// SIGINT and SIGTERM end a subcommand by an exception, so that it removes its unfinished output. Thread-safe.
#pragma once

namespace quorate::backup {

// The first of each signal then only sets a flag. A second one ends the process at once.
void catch_termination_signals();

bool is_interrupted();

// The exception is no std::runtime_error, so the handlers of a step's own failures let it pass.
void throw_if_interrupted();

}  // namespace quorate::backup
