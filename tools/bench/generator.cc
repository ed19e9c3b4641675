// The event loop, and the creation of requests. generator_replies.cc has what follows a request.
#include "tools/bench/generator.h"

#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <ctime>

#include "base/thread.h"

namespace quorate::bench {
namespace {

// Requests that fall due within one tick share a wake-up and a packet. The wait counts as latency.
constexpr Micros kTick = 100;
constexpr int kNiceness = -10;
constexpr Micros kBarrierInterval = kMillisecond;
constexpr size_t kMaxCreatedPerTick = 1024;  // A generator that is behind still reads its replies.
constexpr double kDuplicateFraction = 0.01;
// Duplicates arrive both while the original is in flight and after it has committed.
constexpr Micros kMaxDuplicateDelay = 100 * kMillisecond;

// Real clients do not wait for the servers' or the emulator's CPUs. The kernel moves a preempted real-time
// thread to an idle CPU at once, and leaves an ordinary one queued for many milliseconds. But a real-time
// thread could starve nodes that share its CPUs. Both need CAP_SYS_NICE. See journal/load-generator.md.
void raise_priority(bool has_own_cpus) {
  prctl(PR_SET_TIMERSLACK, 1);
  setpriority(PRIO_PROCESS, gettid(), kNiceness);
  const sched_param parameters{.sched_priority = 1};
  if (has_own_cpus) sched_setscheduler(0, SCHED_RR, &parameters);
}

Micros get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * kSecond + time.tv_nsec / 1000;
}

}  // namespace

Generator::Generator(LoadState& state, History& history, size_t thread_index, size_t threads_per_site)
    : state_(state),
      options_(state.options),
      history_(history),
      thread_index_(thread_index),
      random_(~options_.seed, history.first_receipt_id),
      users_(options_.user_count),
      router_(state, history.site, threads_per_site, *this),
      thread_(start_thread("bench-load", [this] { run_event_loop(); })) {}

void Generator::run_event_loop() {
  raise_priority(state_.topology.has_client_cpus);
  Micros next_maintenance_time = 0;
  while (!state_.is_stopping) {
    now_ = state_.get_time();
    if (now_ >= next_maintenance_time) {
      next_maintenance_time = now_ + Router::kMaintenanceInterval;
      if (const uint32_t generation = state_.connection_generation;
          generation != progress_.connection_generation) {
        progress_.connection_generation = generation;
        router_.close_all_connections();
      }
      router_.maintain_connections(now_);
      for (const Request& request : std::exchange(unroutable_, {})) route_request(request);
      publish_progress();
    }
    const Micros tick_time = now_;
    create_due_requests();
    create_barrier();
    fire_timers();
    router_.send_queued_requests();

    Micros wake_time = tick_time + kMillisecond;
    if (rate_ > 0) wake_time = std::min(wake_time, static_cast<Micros>(next_due_time_) + 1);
    if (!timers_.empty()) wake_time = std::min(wake_time, timers_.top().time);
    wake_time = std::max(wake_time, tick_time + kTick);
    now_ = state_.get_time();
    do {
      router_.poll_replies(std::max<Micros>(wake_time - now_, 0));
      router_.send_queued_requests();
      now_ = state_.get_time();
    } while (now_ < wake_time);
  }
  abandon_unfinished();
}

void Generator::create_due_requests() {
  const double new_rate = state_.rate_per_thread;
  if (rate_ == 0) {
    rate_ = new_rate;
    next_due_time_ = static_cast<double>(now_);
  }
  if (rate_ == 0) return;
  const double requests_per_write = 1 + options_.reads_per_write;
  for (size_t count = 0; next_due_time_ <= static_cast<double>(now_); ++count) {
    if (count == kMaxCreatedPerTick) return;  // Overdue requests keep the rate at which they fell due.
    const auto due_time = static_cast<Micros>(next_due_time_);
    if (random_.draw_bernoulli(1 / requests_per_write)) {
      create_write(due_time);
    } else {
      create_read(due_time);
    }
    next_due_time_ += random_.draw_exponential(kSecond / (rate_ * requests_per_write));
  }
  rate_ = new_rate;
}

void Generator::create_write(Micros due_time) {
  const bool is_low_priority = random_.draw_bernoulli(options_.low_priority_fraction);
  Request request{.channel = is_low_priority ? Channel::kLowPriorityWrite : Channel::kWrite,
                  .record_index = static_cast<uint32_t>(history_.writes.size()),
                  .due_time = due_time};
  history_.writes.push_back({.user_id = users_.draw_user(random_, rate_),
                             .due_us = static_cast<uint32_t>(due_time),
                             .lag_us = static_cast<uint32_t>(now_ - due_time),
                             .is_low_priority = is_low_priority});
  ++progress_.unfinished_count;
  request.node_index = route_request(request);
  if (random_.draw_bernoulli(kDuplicateFraction)) {
    request.is_duplicate = true;
    ++progress_.unfinished_count;
    timers_.push({now_ + static_cast<Micros>(random_.draw_below(kMaxDuplicateDelay)), request});
  }
}

// A session read follows this thread's latest write. A linearizable one follows that of any site.
void Generator::create_read(Micros due_time) {
  const AcknowledgedWrites& writes = state_.acknowledged_writes;
  const bool is_session = random_.draw_bernoulli(0.5);
  const size_t writer_index = random_.draw_below(writes.get_thread_count());
  const auto query = static_cast<ReadQuery>(random_.draw_below(kReadStatements.size()));
  const auto expectation = writes.get_latest_expectation(is_session ? thread_index_ : writer_index);
  if (!expectation) return;
  history_.reads.push_back(
      {.due_us = static_cast<uint32_t>(due_time),
       .read_class = is_session ? ReadClass::kWaitingSession : ReadClass::kLinearizable});
  ++progress_.unfinished_count;
  route_request({.channel = is_session ? Channel::kSessionRead : Channel::kLinearizableRead,
                 .query = query,
                 .record_index = static_cast<uint32_t>(history_.reads.size() - 1),
                 .due_time = due_time,
                 .expectation = *expectation});
}

void Generator::create_barrier() {
  const auto answered_count = static_cast<uint32_t>(confirmed_count_ + unconfirmed_.size());
  // A barrier that waited for a connection would hold back the later ones, which cover more writes.
  if (answered_count == covered_count_ || now_ < next_barrier_time_ ||
      barrier_in_flight_count_ == Router::kBarrierConnectionCount) {
    return;
  }
  ++barrier_in_flight_count_;
  covered_count_ = answered_count;
  next_barrier_time_ = now_ + kBarrierInterval;
  ++progress_.unfinished_count;
  route_request({.channel = Channel::kBarrier, .record_index = covered_count_, .due_time = now_});
}

void Generator::fire_timers() {
  while (!timers_.empty() && timers_.top().time <= now_) {
    const Timer timer = timers_.top();
    timers_.pop();
    if (is_superseded(timer.request)) continue;
    if (timer.is_attempt_timeout) {
      ++progress_.counters.timeout_count;
      retry_request(timer.request, 0);
    } else {
      route_request(timer.request);
    }
  }
}

uint16_t Generator::route_request(const Request& request) {
  // All receipts of a user go to one node, as they would from one application server.
  const bool has_affinity = request.is_write() && !request.is_duplicate;
  const uint64_t affinity =
      has_affinity ? history_.writes[request.record_index].user_id : request.record_index;
  const uint16_t node_index = router_.route_request(request, affinity);
  if (node_index != Request::kNoNode || is_superseded(request)) return node_index;
  if (now_ - request.due_time > options_.deadline) {
    finish_request(request, 0);
  } else {
    unroutable_.push_back(request);
  }
  return node_index;
}

void Generator::publish_progress() {
  progress_.cpu_time = get_thread_cpu_time();
  progress_.missing_connections = router_.describe_missing_connections();
  const std::vector<uint32_t> new_latencies = std::exchange(progress_.latencies_us, {});
  const std::lock_guard lock(published_mutex_);
  std::vector<uint32_t> latencies = std::move(published_.latencies_us);
  latencies.insert(latencies.end(), new_latencies.begin(), new_latencies.end());
  published_ = progress_;
  published_.latencies_us = std::move(latencies);
}

Progress Generator::take_progress() {
  const std::lock_guard lock(published_mutex_);
  std::vector<uint32_t> latencies = std::exchange(published_.latencies_us, {});
  Progress progress = published_;
  progress.latencies_us = std::move(latencies);
  return progress;
}

Counters Generator::get_counters() {
  const std::lock_guard lock(published_mutex_);
  return published_.counters;
}

void Generator::abandon_unfinished() {
  for (WriteRecord& write : history_.writes) {
    if (!write.is_finished) write.latency_us = static_cast<uint32_t>(now_ - write.due_us);
  }
  for (ReadRecord& read : history_.reads) {
    if (read.latency_us == 0) read.latency_us = static_cast<uint32_t>(now_ - read.due_us);
  }
}

}  // namespace quorate::bench
