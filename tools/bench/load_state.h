// The settings and the state that all generator threads share.
#pragma once

#include <atomic>
#include <optional>
#include <vector>

#include "base/types.h"
#include "tools/bench/history.h"
#include "tools/bench/request.h"
#include "tools/bench/schema.h"
#include "tools/bench/topology.h"

namespace quorate::bench {

struct LoadOptions {
  uint64_t seed = 0;
  uint32_t user_count = 12'000'000;  // Below 2^24.
  double max_rate = 0;               // Commands a second from all sites. It sizes threads and pools.
  std::optional<size_t> threads_per_site;
  std::vector<std::string> client_sites;  // They share the rate equally.
  std::optional<std::string> only_site;   // Other processes run the other sites' clients.
  double reads_per_write = 0.25;
  double low_priority_fraction = 0;
  std::optional<size_t> write_connection_count;  // From all clients to their own sites' nodes.
  size_t max_write_depth = 1024;

  Micros deadline = 30 * kSecond;  // From the due time. After it a request is not sent again.
  uint16_t max_attempt_count = 10'000;
  std::optional<Micros> attempt_timeout;  // Resend a write that has no reply after this time.
  double ignore_retry_after_fraction = 0;
};

constexpr Micros kPeakLatency = 50 * kMillisecond;  // The p99 that defines the peak rate.

// Replies since the start of the load.
struct Counters {
  uint64_t acknowledged_count = 0;
  uint64_t low_priority_acknowledged_count = 0;
  uint64_t late_count = 0;       // Acknowledged later than kPeakLatency.
  uint64_t duplicate_count = 0;  // Second copies that reported success.
  uint64_t read_count = 0;
  uint64_t busy_count = 0;
  uint64_t conflict_count = 0;
  uint64_t unavailable_count = 0;
  uint64_t unknown_count = 0;
  uint64_t timeout_count = 0;

  // Adds `sign` (1 or -1) times `other`.
  void accumulate(const Counters& other, int sign);
};

// For each user, how many receipts have been acknowledged, and a commit index that covers them. Thread-safe.
class AcknowledgedWrites {
 public:
  AcknowledgedWrites(uint32_t user_count, size_t thread_count)
      : users_(user_count + 1), latest_(thread_count) {}

  void add_write(size_t thread_index, uint32_t user_id, uint64_t receipt_id, uint64_t commit_index);
  // For a read of the user whose write that thread last added, if there is one.
  std::optional<ReadExpectation> get_latest_expectation(size_t thread_index) const;
  // One for each user with a write. They name no receipt, so they suit only ReadQuery::kAccount.
  std::vector<ReadExpectation> list_account_expectations() const;
  size_t get_thread_count() const { return latest_.size(); }

 private:
  ReadExpectation get_account_expectation(uint32_t user_id) const;

  struct alignas(64) LatestWrite {
    std::atomic<uint64_t> user_and_receipt_id = 0;
  };

  std::vector<std::atomic<uint64_t>> users_;  // Receipt count and commit index.
  std::vector<LatestWrite> latest_;
};

class JobSampler;

struct LoadState {
  const Topology& topology;
  const Schema& schema;
  const LoadOptions options;
  // Independent of the seed, so that a repeated seed does not repeat request IDs.
  const uint64_t request_id_nonce;
  Violations& violations;
  JobSampler& job_sampler;
  AcknowledgedWrites acknowledged_writes;
  const TimePoint start_time;

  std::atomic<double> rate_per_thread = 0;
  std::atomic<bool> is_stopping = false;
  std::atomic<uint32_t> connection_generation = 0;  // When it changes, all connections are reopened.
  std::atomic<Micros> last_acknowledgement_time = 0;

  Micros get_time() const { return (Clock::now() - start_time) / std::chrono::microseconds(1); }
};

}  // namespace quorate::bench
