#include "base/cpu/cpu_assignment.h"

#include <absl/cleanup/cleanup.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cmath>
#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <span>
#include <sstream>

#include "base/cpu/cpu_plan.h"
#include "base/cpu/cpu_quota.h"
#include "base/cpu/interrupts.h"
#include "base/cpu/thread_separation.h"
#include "base/metrics.h"
#include "base/thread.h"

namespace quorate {
namespace {

using Seconds = std::chrono::duration<double>;
using Separation = ThreadSeparation::Level;

constexpr Duration kSampleInterval = std::chrono::milliseconds(100);
// A process that uses less measures nothing else, so that it stays idle.
constexpr double kIdleUsage = 0.05;
constexpr double kStolenShareSmoothing = 0.05;  // For one sample.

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

constexpr size_t kNoWorker = SIZE_MAX;

// Read without a lock, in polling loops.
struct alignas(64) PollingState {
  std::atomic<bool> is_beneficial = false;
  std::atomic<size_t> worker_count = 0;          // Those with a lower index may poll.
  std::atomic<size_t> lender_index = kNoWorker;  // The worker whose CPU the network thread has.
  std::atomic<bool> is_lender_active = false;
};

PollingState polling;
std::atomic<bool> is_shedding_load = false;
std::atomic<double> stolen_share = 0;
std::atomic<size_t> reserved_cpu_count = 0;
thread_local size_t current_worker_index = kNoWorker;

Seconds read_cpu_clock(clockid_t clock_id) {
  timespec time{};
  clock_gettime(clock_id, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

// Unlike the busy time, a tickless kernel measures these exactly.
struct UnusedTime {
  Seconds idle_or_stolen{};
  Seconds stolen{};
};

// Returns nullopt if /proc/stat does not list all of `cpus`.
std::optional<UnusedTime> read_unused_time(const cpu_set_t& cpus) {
  std::ifstream file("/proc/stat");
  const Seconds tick(1.0 / static_cast<double>(sysconf(_SC_CLK_TCK)));
  UnusedTime time;
  int cpu_count = 0;
  for (std::string line; std::getline(file, line) && line.starts_with("cpu");) {
    std::istringstream fields(line.substr(3));
    std::array<uint64_t, 9> values{};  // The number, user, nice, system, idle, iowait, irq, softirq, steal.
    for (uint64_t& value : values) fields >> value;
    if (line[3] == ' ' || !fields || !CPU_ISSET(values[0], &cpus)) continue;
    time.idle_or_stolen += tick * (values[4] + values[5] + values[8]);
    time.stolen += tick * values[8];
    ++cpu_count;
  }
  if (cpu_count != CPU_COUNT(&cpus)) return std::nullopt;
  return time;
}

bool reserves_all_workers(Separation level) {
  return level == Separation::kBackground || level == Separation::kNetwork;
}

// Thread-safe.
class Assignment {
 public:
  void add_worker(size_t worker_index) {
    clockid_t clock_id{};
    pthread_getcpuclockid(pthread_self(), &clock_id);
    const std::lock_guard lock(mutex_);
    workers_[gettid()] = {worker_index, clock_id};
    if (count_pinned_workers() > 0) apply_mask(gettid());
  }

  void add_network_thread() {
    const std::lock_guard lock(mutex_);
    network_thread_id_ = gettid();
    pthread_getcpuclockid(pthread_self(), &network_thread_.clock_id);
  }

  void add_foreground_thread(ForegroundRole role) {
    const std::lock_guard lock(mutex_);
    Worker& thread = foreground_threads_[gettid()] = {.is_front_end = role == ForegroundRole::kFrontEnd};
    pthread_getcpuclockid(pthread_self(), &thread.clock_id);
    if (count_pinned_workers() > 0) apply_mask(gettid());
  }

  void remove_calling_thread() {
    const std::lock_guard lock(mutex_);
    workers_.erase(gettid());
    foreground_threads_.erase(gettid());
  }

  void assign_calling_thread() {
    const std::lock_guard lock(mutex_);
    if (count_pinned_workers() > 0) apply_mask(gettid());
  }

  // Later updates leave the calling thread alone.
  void release_calling_thread() {
    const std::lock_guard lock(mutex_);
    released_thread_id_ = gettid();
    const cpu_set_t cpus = get_process_cpus();
    sched_setaffinity(0, sizeof cpus, &cpus);
  }

  // In CPUs.
  struct ThreadUsage {
    double workers = 0;
    double last_reserved_worker = 0;
    double last_worker = 0;
    double network = 0;  // While it has a reserved CPU, it counts as a worker instead.
    double foreground = 0;
    double front_end = 0;  // A part of `foreground`.
  };

  // `elapsed` is the time since the last call.
  ThreadUsage take_thread_usage(Seconds elapsed, size_t worker_count) {
    const std::lock_guard lock(mutex_);
    ThreadUsage usage;
    for (auto& [thread_id, thread] : foreground_threads_) {
      const double thread_usage = thread.take_cpu_time() / elapsed;
      usage.foreground += thread_usage;
      if (thread.is_front_end) usage.front_end += thread_usage;
    }
    for (auto& [thread_id, worker] : workers_) {
      const double worker_usage = worker.take_cpu_time() / elapsed;
      usage.workers += worker_usage;
      if (worker.index + 1 == reserved_count_) usage.last_reserved_worker += worker_usage;
      if (worker.index + 1 == worker_count) usage.last_worker += worker_usage;
    }
    const Seconds network_time = network_thread_id_ != 0 ? network_thread_.take_cpu_time() : Seconds();
    (polling.lender_index != kNoWorker ? usage.workers : usage.network) += network_time / elapsed;
    return usage;
  }

  // Call after update_masks.
  void update_polling(const CpuPlan& plan) {
    const std::lock_guard lock(mutex_);
    const size_t lender_index = plan.may_network_poll() ? reserved_count_ - 1 : kNoWorker;
    polling.worker_count = plan.may_workers_poll() ? std::min(reserved_count_, lender_index) : 0;
    if (polling.lender_index.exchange(lender_index) == lender_index) return;
    polling.is_lender_active = false;
    if (network_thread_id_ != 0 && network_thread_id_ != released_thread_id_) apply_mask(network_thread_id_);
  }

  void update_masks(std::vector<int> cpu_numbers, size_t reserved_count, Separation separation) {
    const std::lock_guard lock(mutex_);
    if (std::exchange(separation_, separation) == separation && reserved_count == reserved_count_ &&
        (count_pinned_workers() == 0 || std::ranges::is_permutation(cpu_numbers, cpu_numbers_)))
      return;
    cpu_numbers_ = sort_by_interrupts(std::move(cpu_numbers));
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
    Seconds take_cpu_time() {
      const Seconds old_time = std::exchange(cpu_time, read_cpu_clock(clock_id));
      return cpu_time - old_time;
    }

    size_t index = 0;
    clockid_t clock_id{};
    Seconds cpu_time{};
    bool is_front_end = false;
  };

  // Those past `reserved_count_` share their CPUs with other threads.
  size_t count_pinned_workers() const {
    return separation_ == Separation::kFirstWorker ? 1 : reserved_count_;
  }

  // The reserved CPUs are the last ones, which devices interrupt least. Workers past the
  // pool's concurrency stand in for blocked ones, so they may run anywhere. A failure leaves the old mask,
  // which is harmless.
  void apply_mask(pid_t thread_id) const {
    std::span<const int> numbers = cpu_numbers_;
    const auto worker = workers_.find(thread_id);
    const bool is_worker = worker != workers_.end();
    size_t index = is_worker ? worker->second.index : kNoWorker;
    if (thread_id == network_thread_id_) index = polling.lender_index;
    if (index < count_pinned_workers()) {
      numbers = numbers.last(index + 1).first(1);
    } else if (reserves_all_workers(separation_) && !is_worker) {
      numbers = select_separated_cpus(thread_id);
    } else if (!is_worker || index < get_worker_count(numbers.size())) {
      numbers = numbers.first(numbers.size() - reserved_count_);
    }
    cpu_set_t cpus{};
    for (const int number : numbers) CPU_SET(number, &cpus);
    sched_setaffinity(thread_id, sizeof cpus, &cpus);
  }

  std::span<const int> select_separated_cpus(pid_t thread_id) const {
    const std::span<const int> shared = std::span(cpu_numbers_).first(cpu_numbers_.size() - reserved_count_);
    const bool is_network = thread_id == network_thread_id_;
    if (!is_network && !foreground_threads_.contains(thread_id))
      return std::span(cpu_numbers_).subspan(shared.size(), 1);
    if (separation_ != Separation::kNetwork) return shared;
    return is_network ? shared.last(1) : shared.first(shared.size() - 1);
  }

  std::mutex mutex_;
  std::map<pid_t, Worker> workers_;
  std::map<pid_t, Worker> foreground_threads_;
  pid_t network_thread_id_ = 0;
  Worker network_thread_;
  std::vector<int> cpu_numbers_;
  size_t reserved_count_ = 0;
  Separation separation_ = Separation::kNone;
  pid_t released_thread_id_ = 0;
};

// Never destroyed, since threads outlive main.
Assignment& get_assignment() {
  static auto& assignment = *new Assignment;
  return assignment;
}

void run_assigner(Wakeup& wakeup, bool allows_polling) {
  auto& reserved_gauge =
      metrics::get_gauge("quorate_reserved_cpus", "CPUs that one worker each has to itself");
  auto& polling_gauge =
      metrics::get_gauge("quorate_polling_threads", "Threads that poll for work instead of sleeping");
  auto& stolen_gauge =
      metrics::get_gauge("quorate_stolen_cpu_ratio", "Share of the CPU time that the hypervisor withholds");
  auto& separation_gauge = metrics::get_gauge(
      "quorate_thread_separation_level", "0 to 3: which threads run on separate CPUs; see docs/sizing.md");
  CpuPlan plan;
  ThreadSeparation separation;
  TimePoint sampled_at = Clock::now();
  Seconds process_time = read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID);
  std::optional<UnusedTime> unused_time;
  while (wakeup.wait(kSampleInterval)) {
    const TimePoint now = Clock::now();
    const Seconds elapsed = now - std::exchange(sampled_at, now);
    const Seconds old_process_time = std::exchange(process_time, read_cpu_clock(CLOCK_PROCESS_CPUTIME_ID));
    const double own_usage = (process_time - old_process_time) / elapsed;
    if (own_usage < kIdleUsage) {
      unused_time.reset();
      stolen_gauge.Set(stolen_share = 0);
      continue;
    }
    const cpu_set_t cpus = get_process_cpus();
    const std::optional<UnusedTime> old_unused_time = std::exchange(unused_time, read_unused_time(cpus));
    const Assignment::ThreadUsage threads =
        get_assignment().take_thread_usage(elapsed, get_worker_count(CPU_COUNT(&cpus)));
    CpuPlan::Usage usage{.workers = threads.workers, .last_worker = threads.last_reserved_worker};
    if (!old_unused_time || !unused_time) continue;
    const double busy_usage =
        CPU_COUNT(&cpus) - (unused_time->idle_or_stolen - old_unused_time->idle_or_stolen) / elapsed;
    const double stolen_usage = (unused_time->stolen - old_unused_time->stolen) / elapsed;
    // A change of the mask makes the difference meaningless.
    stolen_share = std::lerp(stolen_share.load(), std::clamp(stolen_usage / CPU_COUNT(&cpus), 0.0, 1.0),
                             kStolenShareSmoothing);
    stolen_gauge.Set(stolen_share);
    usage.cpu_count = CPU_COUNT(&cpus);
    usage.other_threads = own_usage - usage.workers;
    usage.other_processes = busy_usage - own_usage;
    usage.benefits_from_polling = allows_polling && polling.is_beneficial && !has_cpu_quota();
    usage.is_shedding_load = is_shedding_load;
    usage.front_end = threads.front_end;
    size_t reserved_count = plan.update(usage, now);
    const double background_usage = usage.other_threads - threads.network - threads.foreground;
    const ThreadSeparation::Usage groups{.cpu_count = usage.cpu_count,
                                         .reserved_count = reserved_count,
                                         .last_worker = threads.last_worker,
                                         .network = threads.network,
                                         .foreground = threads.foreground,
                                         .background = background_usage,
                                         .owns_cpus = plan.owns_cpus()};
    // A polling network thread takes the last worker's CPU.
    const Separation level = plan.may_network_poll() ? Separation::kNone : separation.update(groups, now);
    if (reserves_all_workers(level)) reserved_count = get_worker_count(usage.cpu_count);
    get_assignment().update_masks(list_cpu_numbers(cpus), reserved_count, level);
    separation_gauge.Set(static_cast<double>(level));
    get_assignment().update_polling(plan);
    polling_gauge.Set(plan.may_workers_poll() + plan.may_network_poll());
    reserved_cpu_count = reserved_count;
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
void request_short_time_slice(Duration slice) {
  if (sched_getscheduler(0) != SCHED_OTHER) return;
  SchedulingAttributes attributes{.niceness = getpriority(PRIO_PROCESS, 0),
                                  .runtime_ns = static_cast<uint64_t>(slice / std::chrono::nanoseconds(1))};
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

void disable_wakeup_preemption() {
  const sched_param parameters{};
  if (sched_getscheduler(0) == SCHED_OTHER) sched_setscheduler(0, SCHED_BATCH, &parameters);
}

WorkerCpuScope::WorkerCpuScope(size_t worker_index) : worker_index_(worker_index) {
  current_worker_index = worker_index;
  get_assignment().add_worker(worker_index);
}

void WorkerCpuScope::set_active(bool is_active) const {
  if (worker_index_ == polling.lender_index) polling.is_lender_active = is_active;
}

WorkerCpuScope::~WorkerCpuScope() {
  get_assignment().remove_calling_thread();
}

void register_foreground_thread(ForegroundRole role) {
  thread_local const absl::Cleanup unregister = [] { get_assignment().remove_calling_thread(); };
  get_assignment().add_foreground_thread(role);
}

void register_network_thread() {
  get_assignment().add_network_thread();
}

void set_polling_beneficial(bool is_beneficial) {
  if (polling.is_beneficial != is_beneficial) polling.is_beneficial = is_beneficial;
}

void set_shedding_load(bool is_shedding) {
  is_shedding_load = is_shedding;
}

bool may_worker_poll() {
  return polling.is_beneficial && current_worker_index < polling.worker_count;
}

bool may_network_poll() {
  return polling.is_beneficial && polling.lender_index != kNoWorker && !polling.is_lender_active;
}

size_t get_reserved_cpu_count() {
  return reserved_cpu_count;
}

double get_stolen_cpu_share() {
  return stolen_share;
}

CpuAssigner::CpuAssigner(bool allows_polling)
    : thread_(start_thread("cpu_assigner", [=, this] { run_assigner(wakeup_, allows_polling); })) {}

}  // namespace quorate
