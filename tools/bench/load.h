#pragma once

#include <deque>
#include <memory>

#include "tools/bench/generator.h"
#include "tools/bench/job_sampler.h"

namespace quorate::bench {

// All clients of this process. They start with a rate of 0. Thread-safe, apart from stop.
class Load {
 public:
  Load(const Topology& topology, const Schema& schema, const LoadOptions& options, Violations& violations);
  ~Load() { state_.is_stopping = true; }

  Micros get_time() const { return state_.get_time(); }
  const LoadState& get_state() const { return state_; }
  void set_rate(double commands_per_second);  // From all client sites together.
  void reopen_connections() { ++state_.connection_generation; }
  // Throws std::runtime_error if some pool is not full within `timeout`.
  void wait_until_connected(Duration timeout);

  // The sum over all threads, with all latencies since the last call.
  Progress take_progress();
  Progress get_progress();  // The same without latencies.
  Counters get_site_counters(const std::string& site);
  std::vector<JobSample> get_job_samples() const { return job_sampler_.get_samples(); }

  // Sets the rate to 0, and waits until all requests are answered or past their deadline.
  void wait_until_idle();
  // Disconnects, and returns each thread's history. After it only get_job_samples may be called.
  std::deque<History> stop();

 private:
  const TimePoint start_time_ = Clock::now();
  const size_t threads_per_site_;
  JobSampler job_sampler_;
  std::deque<History> histories_;
  LoadState state_;
  std::mutex latencies_mutex_;
  std::vector<uint32_t> latencies_us_;
  std::vector<std::unique_ptr<Generator>> generators_;
};

}  // namespace quorate::bench
