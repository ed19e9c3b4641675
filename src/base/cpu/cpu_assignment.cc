#include "base/cpu/cpu_assignment.h"

#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <span>
#include <sstream>

#include "base/cpu/cpu_plan.h"
#include "base/metrics.h"
#include "base/thread.h"

namespace quorate {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kSampleInterval = std::chrono::milliseconds(100);
// A process that uses less measures nothing else, so that it stays idle.
constexpr double kIdleUsage = 0.05;
constexpr uint64_t kShortTimeSliceNs = 300'000;

// The kernel's struct sched_attr, which glibc 2.36 lacks.
struct SchedulingAttributes {
  uint32_t size = sizeof(SchedulingAttributes);
  uint32_t policy = SCHED_OTHER;
  uint64_t flags = 0;
  int32_t niceness = 0;
  uint32_t priority = 0;
  uint64_t runtime_ns = 0;
  uint64_t deadline_ns = 0;
  uint64_t period_ns = 0;
};

Seconds read_cpu_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// The time for which `cpus` have been idle or stolen, or nullopt if /proc/stat does not list them all.
// Unlike the busy time, a tickless kernel measures this exactly.
std::optional<Seconds> read_unused_time(const cpu_set_t& cpus) {
  std::ifstream file("/proc/stat");
  uint64_t tick_count = 0;
  int cpu_count = 0;
  for (std::string line; std::getline(file, line) && line.starts_with("cpu");) {
    std::istringstream fields(line.substr(3));
    std::array<uint64_t, 9> values{};  // The number, user, nice, system, idle, iowait, irq, softirq, steal.
    for (uint64_t& value : values) fields >> value;
    if (line[3] == ' ' || !fields || !CPU_ISSET(values[0], &cpus)) continue;
    tick_count += values[4] + values[5] + values[8];
    ++cpu_count;
  }
  if (cpu_count != CPU_COUNT(&cpus)) return std::nullopt;
  return Seconds(static_cast<double>(tick_count) / static_cast<double>(sysconf(_SC_CLK_TCK)));
}

// Thread-safe.
class Assignment {
 public:
  void add_worker(size_t worker_index) {
    clockid_t clock_id{};
    pthread_getcpuclockid(pthread_self(), &clock_id);
    const std::lock_guard lock(mutex_);
    workers_[gettid()] = {worker_index, clock_id};
    if (reserved_count_ > 0) apply_mask(gettid());
  }

  void remove_worker() {
    const std::lock_guard lock(mutex_);
    workers_.erase(gettid());
  }

  void assign_calling_thread() {
    const std::lock_guard lock(mutex_);
    if (reserved_count_ > 0) apply_mask(gettid());
  }

  // Later updates leave the calling thread alone.
  void release_calling_thread() {
    const std::lock_guard lock(mutex_);
    released_thread_id_ = gettid();
    const cpu_set_t cpus = get_process_cpus();
    sched_setaffinity(0, sizeof cpus, &cpus);
  }

  // Since the last call.
  Seconds take_worker_time() {
    const std::lock_guard lock(mutex_);
    Seconds total{};
    for (auto& [thread_id, worker] : workers_) {
      const Seconds cpu_time = read_cpu_clock(worker.clock_id);
      total += cpu_time - std::exchange(worker.cpu_time, cpu_time);
    }
    return total;
  }

  void update_masks(std::vector<int> cpu_numbers, size_t reserved_count) {
    const std::lock_guard lock(mutex_);
    if (reserved_count == reserved_count_ && (reserved_count == 0 || cpu_numbers == cpu_numbers_)) return;
    cpu_numbers_ = std::move(cpu_numbers);
    reserved_count_ = reserved_count;
    // That also covers the threads of libraries.
    std::error_code error;
    for (std::filesystem::directory_iterator entry("/proc/self/task", error), end; entry != end;
         entry.increment(error)) {
      const pid_t thread_id = std::stoi(entry->path().filename());
      if (thread_id != getpid() && thread_id != released_thread_id_) apply_mask(thread_id);
    }
  }

 private:
  struct Worker {
    size_t index = 0;
    clockid_t clock_id{};
    Seconds cpu_time{};
  };

  // The reserved CPUs are the last ones, since devices tend to interrupt the first. Workers past the
  // pool's concurrency stand in for blocked ones, so they may run anywhere. A failure leaves the old mask,
  // which is harmless.
  void apply_mask(pid_t thread_id) const {
    std::span<const int> numbers = cpu_numbers_;
    const auto worker = workers_.find(thread_id);
    const bool is_worker = worker != workers_.end();
    if (is_worker && worker->second.index < reserved_count_) {
      numbers = numbers.last(worker->second.index + 1).first(1);
    } else if (!is_worker || worker->second.index < get_worker_count(numbers.size())) {
      numbers = numbers.first(numbers.size() - reserved_count_);
    }
    cpu_set_t cpus{};
    for (const int number : numbers) CPU_SET(number, &cpus);
    sched_setaffinity(thread_id, sizeof cpus, &cpus);
  }

  std::mutex mutex_;
  std::map<pid_t, Worker> workers_;
  std::vector<int> cpu_numbers_;
  size_t reserved_count_ = 0;
  pid_t released_thread_id_ = 0;
};

// Never destroyed, since threads outlive main.
Assignment& get_assignment() {
  static auto& assignment = *new Assignment;
  return assignment;
}

void run_assigner(Wakeup& wakeup) {
  auto& reserved_gauge =
      metrics::get_gauge("quorate_reserved_cpus", "CPUs that one worker each has to itself");
  CpuPlan plan;
  TimePoint sampled_at = Clock::now();
  Seconds process_time = read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID);
  std::optional<Seconds> unused_time;
  while (wakeup.wait(kSampleInterval)) {
    const TimePoint now = Clock::now();
    const Seconds elapsed = now - std::exchange(sampled_at, now);
    const Seconds old_process_time = std::exchange(process_time, read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID));
    const double own_usage = (process_time - old_process_time) / elapsed;
    if (own_usage < kIdleUsage) {
      unused_time.reset();
      continue;
    }
    const cpu_set_t cpus = get_process_cpus();
    const std::optional<Seconds> old_unused_time = std::exchange(unused_time, read_unused_time(cpus));
    const double worker_usage = get_assignment().take_worker_time() / elapsed;
    if (!old_unused_time || !unused_time) continue;
    const double busy_usage = CPU_COUNT(&cpus) - (*unused_time - *old_unused_time) / elapsed;
    const size_t reserved_count = plan.update({static_cast<size_t>(CPU_COUNT(&cpus)), worker_usage,
                                               own_usage - worker_usage, busy_usage - own_usage},
                                              now);
    get_assignment().update_masks(list_cpu_numbers(cpus), reserved_count);
    reserved_gauge.Set(static_cast<double>(reserved_count));
  }
}

}  // namespace

cpu_set_t get_process_cpus() {
  cpu_set_t cpus{};
  sched_getaffinity(getpid(), sizeof cpus, &cpus);
  return cpus;
}

size_t count_process_cpus() {
  const cpu_set_t cpus = get_process_cpus();
  return std::max(CPU_COUNT(&cpus), 1);
}

std::vector<int> list_cpu_numbers(const cpu_set_t& cpus) {
  std::vector<int> numbers;
  for (int number = 0; number < CPU_SETSIZE; ++number) {
    if (CPU_ISSET(number, &cpus)) numbers.push_back(number);
  }
  return numbers;
}

void restore_thread_cpus() {
  get_assignment().release_calling_thread();
}

void assign_shared_cpus() {
  get_assignment().assign_calling_thread();
}

// An older kernel ignores the slice. A policy or a niceness that the operator has chosen stays.
void request_short_time_slice() {
  if (sched_getscheduler(0) != SCHED_OTHER) return;
  SchedulingAttributes attributes{.niceness = getpriority(PRIO_PROCESS, 0), .runtime_ns = kShortTimeSliceNs};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

WorkerCpuScope::WorkerCpuScope(size_t worker_index) {
  get_assignment().add_worker(worker_index);
}

WorkerCpuScope::~WorkerCpuScope() {
  get_assignment().remove_worker();
}

CpuAssigner::CpuAssigner() : thread_(start_thread("cpu_assigner", [this] { run_assigner(wakeup_); })) {}

}  // namespace quorate
