#include "tools/bench/cpu_limit.h"

#include <csignal>
#include <system_error>

namespace quorate::bench {
namespace {

constexpr Duration kUpdateInterval = std::chrono::milliseconds(1);
// A stopped process continues with the share of the first period, and an idle one saves that of the second.
// Each signal wakes every thread of the process, which a real quota does not. At a period of 3 ms that took
// a quarter of the master's time.
constexpr double kMinRunSeconds = 0.025;
constexpr double kMaxSavedSeconds = 0.05;

// Returns 0 if the process has exited.
double read_cpu_seconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) / 1e9;
}

}  // namespace

CpuLimit::CpuLimit(const std::vector<pid_t>& process_ids, double cores_per_process)
    : cores_(cores_per_process) {
  for (const pid_t id : process_ids) {
    Process& process = processes_.emplace_back(id);
    if (const int error = clock_getcpuclockid(id, &process.clock); error != 0)
      throw std::system_error(error, std::generic_category(), "clock_getcpuclockid");
    process.used_seconds = read_cpu_seconds(process.clock);
  }
  task_.emplace("bench-cpu-limit", kUpdateInterval, [this] { update_processes(); });
}

CpuLimit::~CpuLimit() {
  task_.reset();
  for (const Process& process : processes_) kill(process.id, SIGCONT);
}

void CpuLimit::update_processes() {
  const TimePoint now = Clock::now();
  const double elapsed_seconds = std::chrono::duration<double>(now - std::exchange(updated_at_, now)).count();
  const double cores = cores_;
  for (Process& process : processes_) {
    const double used_seconds = std::max(process.used_seconds, read_cpu_seconds(process.clock));
    process.credit_seconds += cores * elapsed_seconds - (used_seconds - process.used_seconds);
    process.credit_seconds = std::min(process.credit_seconds, cores * kMaxSavedSeconds);
    process.used_seconds = used_seconds;
    const bool should_stop = process.credit_seconds < (process.is_stopped ? cores * kMinRunSeconds : 0);
    if (std::exchange(process.is_stopped, should_stop) != should_stop)
      kill(process.id, should_stop ? SIGSTOP : SIGCONT);
  }
}

}  // namespace quorate::bench
