#pragma once

#include <exception>
#include <functional>
#include <string>
#include <thread>

#include "base/types.h"

namespace quorate {

// Starts a thread whose `name`, of at most 15 bytes, shows in profiles and debuggers. An exception that
// leaves `function` goes to the fatal error handler.
std::jthread start_thread(std::string name, Callback<> function);

// Makes a system call.
Duration get_thread_cpu_time(std::jthread& thread);

// Sets the process's fatal error handler, before any thread starts. If it returns, or if none is set,
// the process terminates.
void set_fatal_error_handler(std::function<void(const std::exception&)> handler);
// Calls that handler, if one is set.
void report_fatal_error(const std::exception& error);

}  // namespace quorate
