#pragma once

#include <deque>
#include <mutex>
#include <queue>
#include <thread>

#include "tools/bench/load_state.h"
#include "tools/bench/router.h"
#include "tools/bench/traffic.h"

namespace quorate::bench {

// What a generator has done so far.
struct Progress {
  Counters counters;
  std::vector<uint32_t> latencies_us;  // Of the writes acknowledged since the last take_progress.
  Micros cpu_time = 0;
  size_t unfinished_count = 0;  // Requests neither answered nor abandoned.
  uint32_t connection_generation = 0;
  std::string missing_connections = "not started";  // Empty when all pools are full.
};

// One thread of clients in one site. It creates requests as a Poisson process whatever the replies do,
// retries them, checks the replies, and records them in a History.
class Generator : private NodeClient::Handler {
 public:
  // Starts the thread, which runs until state.is_stopping and owns `history` until the destructor returns.
  Generator(LoadState& state, History& history, size_t thread_index, size_t threads_per_site);

  // Thread-safe, and at most Router::kMaintenanceInterval old.
  Progress take_progress();
  Counters get_counters();

 private:
  struct Timer {
    Micros time;
    Request request;
    bool is_attempt_timeout = false;  // Otherwise `request` is to be routed.

    bool operator<(const Timer& other) const { return time > other.time; }
  };
  struct UnconfirmedWrite {
    Request request;
    int64_t job_id;
  };

  void run_event_loop();
  void create_due_requests();
  void create_write(Micros due_time);
  void create_read(Micros due_time);
  void create_barrier();
  void fire_timers();
  void publish_progress();
  void abandon_unfinished();

  uint16_t route_request(const Request& request);
  bool is_superseded(const Request& request) const;
  void retry_request(Request request, Micros delay);
  void finish_request(const Request& request, Micros added_latency);
  void handle_failure(const Request& request, const SqlResult& reply);
  // `job_id` is absent if the reply says only that another attempt has committed.
  void acknowledge_write(const Request& request, std::optional<int64_t> job_id, uint64_t commit_index);
  void report_violation(const Request& request, std::string_view description);

  void send_setup(Pipeline& pipeline, Channel channel) override;
  bool send_request(Pipeline& pipeline, const Request& request) override;
  Request continue_block(Pipeline& pipeline, Request request, const SqlResult& reply) override;
  void handle_reply(const Request& request, const SqlResult& reply, uint64_t commit_index) override;
  void handle_unsent(const Request& request) override { timers_.push({now_, request}); }

  LoadState& state_;
  const LoadOptions& options_;
  History& history_;
  const size_t thread_index_;
  Random random_;
  UserSelector users_;
  Router router_;
  std::priority_queue<Timer> timers_;
  std::deque<Request> unroutable_;  // Waiting for a usable node.
  Micros now_ = 0;
  double rate_ = 0;
  double next_due_time_ = 0;

  // With Schema::barrier_statement: the writes that have been answered and are not yet durable.
  std::deque<UnconfirmedWrite> unconfirmed_;
  uint32_t confirmed_count_ = 0;
  uint32_t covered_count_ = 0;  // By the latest barrier.
  size_t barrier_in_flight_count_ = 0;
  Micros next_barrier_time_ = 0;

  Progress progress_;
  std::mutex published_mutex_;
  Progress published_;
  std::jthread thread_;
};

}  // namespace quorate::bench
