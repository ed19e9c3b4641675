#include "base/thread.h"

#include <pthread.h>

#include "base/cpu/cpu_assignment.h"
#include "base/fatal_signals.h"

namespace quorate {
namespace {

std::function<void(const std::exception&)> fatal_error_handler;

}  // namespace

std::jthread start_thread(std::string name, Callback<> function) {
  return std::jthread([name = std::move(name), function = std::move(function)]() mutable {
    pthread_setname_np(pthread_self(), name.c_str());
    install_signal_stack();
    assign_shared_cpus();
    try {
      function();
    } catch (const std::exception& error) {
      report_fatal_error(error);
      throw;
    }
  });
}

Duration get_thread_cpu_time(std::jthread& thread) {
  clockid_t clock_id{};
  timespec cpu_time{};
  if (pthread_getcpuclockid(thread.native_handle(), &clock_id) == 0) clock_gettime(clock_id, &cpu_time);
  return std::chrono::seconds(cpu_time.tv_sec) + std::chrono::nanoseconds(cpu_time.tv_nsec);
}

void set_fatal_error_handler(std::function<void(const std::exception&)> handler) {
  fatal_error_handler = std::move(handler);
}

void report_fatal_error(const std::exception& error) {
  if (fatal_error_handler) fatal_error_handler(error);
}

}  // namespace quorate
