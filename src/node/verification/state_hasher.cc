#include "node/verification/state_hasher.h"

#include "base/thread.h"
#include "node/verification/byte_pacer.h"
#include "storage/damage_state.h"

namespace quorate::node {
namespace {

using snapshot_protocol::HashState;

constexpr Duration kIndexTimeout = std::chrono::seconds(2);
// Bounds the threads of a node whose disk hangs.
constexpr size_t kMaxJobCount = 128;
constexpr Duration kPollTimeout = std::chrono::seconds(30);

}  // namespace

class StateHasher::Job {
 public:
  Job(execution::Replica& replica, NodeId peer, const HashState& request)
      : replica_(replica),
        peer_(peer),
        request_(request),
        expiry_hold_(request.part ? nullptr : replica.get_record_store().hold_request_expiry()),
        state_(replica.request_state(request.min_index, Clock::now() + kIndexTimeout)),
        thread_(start_thread("state_hash", [this] { run_job(); })) {}
  ~Job() { cancel_job(); }

  NodeId get_peer() const { return peer_; }
  uint64_t get_id() const { return request_.job_id; }
  void cancel_job() { expires_at_ = TimePoint(); }
  // Whether it has ended, and nobody waits for its result.
  bool is_obsolete() const {
    const std::lock_guard lock(mutex_);
    return reply_.is_finished && Clock::now() > expires_at_.load();
  }

  HashState::Reply poll_reply() {
    if (expires_at_.load() != TimePoint()) expires_at_ = Clock::now() + kPollTimeout;
    const std::lock_guard lock(mutex_);
    return reply_;
  }

 private:
  struct Abandoned : std::exception {};

  void run_job() {
    HashState::Reply result;
    try {
      hash_state(result);
    } catch (const CorruptionError& error) {
      storage::report_damage(error);
      result.error = error.what();
    } catch (const Abandoned&) {
      result.error = "the job was abandoned";
    }
    expiry_hold_.reset();
    result.is_finished = true;
    const std::lock_guard lock(mutex_);
    reply_ = std::move(result);
  }

  void hash_state(HashState::Reply& result) {
    std::optional<execution::AppliedState> state = state_.get();
    storage::PageStore& pages = replica_.get_pages();
    if (!state || state->position.index < replica_.get_first_consistent_index()) {
      if (request_.part) storage::hash_stored_pages(pages.get_file(), *request_.part);  // Finds their damage.
      result.error = fmt::format("it has not reached index {}", request_.min_index);
      return;
    }
    result = {.position = state->position, .layout_id = state->layout_id};
    {
      const std::lock_guard lock(mutex_);
      reply_ = result;
    }
    if (request_.part) {
      std::optional<std::vector<uint64_t>> hashes = pages.hash_pages(state->snapshot.pages, *request_.part);
      if (!hashes) result.error = "a checkpoint has overtaken the comparison";
      result.page_hashes = std::move(hashes).value_or(std::vector<uint64_t>());
      return;
    }
    std::shared_ptr<const storage::RecordReader> records =
        std::exchange(state, std::nullopt)->snapshot.records;
    const int64_t horizon_ms = execution::read_request_horizon_ms(*records);
    BytePacer pacer;
    result.record_digests = compute_record_digests(
        replica_.get_record_store(), std::move(records), result.position->index, horizon_ms,
        [&](size_t byte_count) {
          if (Clock::now() > expires_at_.load()) throw Abandoned();
          std::this_thread::sleep_for(pacer.add_bytes(byte_count, request_.max_bytes_per_second));
        });
  }

  execution::Replica& replica_;
  const NodeId peer_;
  const HashState request_;
  // Precedes `state_`, so that every request ID within the horizon of that state stays until it is hashed.
  std::shared_ptr<void> expiry_hold_;
  std::future<std::optional<execution::AppliedState>> state_;
  std::atomic<TimePoint> expires_at_ = Clock::now() + kPollTimeout;
  mutable std::mutex mutex_;
  HashState::Reply reply_;
  std::jthread thread_;
};

StateHasher::StateHasher(execution::Replica& replica) : replica_(replica) {}

StateHasher::~StateHasher() = default;

HashState::Reply StateHasher::poll_job(NodeId peer, const HashState& request) {
  if (const auto& range = request.part; request.max_bytes_per_second < kMiB ||
                                        (range && (range->begin == 0 || range->end < range->begin ||
                                                   range->end - range->begin > HashState::kMaxPageCount)))
    return {.is_finished = true, .error = "the range of pages or the rate is invalid"};
  jobs_.remove_if([](const std::unique_ptr<Job>& job) { return job->is_obsolete(); });
  for (const std::unique_ptr<Job>& job : jobs_) {
    if (job->get_peer() != peer) continue;
    if (job->get_id() == request.job_id) return job->poll_reply();
    job->cancel_job();
  }
  if (jobs_.size() >= kMaxJobCount) return {.is_finished = true, .error = "its earlier jobs do not end"};
  return jobs_.emplace_back(std::make_unique<Job>(replica_, peer, request))->poll_reply();
}

}  // namespace quorate::node
