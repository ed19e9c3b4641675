#include "node/snapshot/restart_turn.h"

#include <atomic>
#include <map>
#include <mutex>
#include <thread>

namespace quorate::node {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(100);
constexpr Duration kReplyTimeout = std::chrono::seconds(1);
// A voter that is down for good must not prevent the repair. So the wait for one depends on the evidence that
// it will return: none, a link, or the announcement of its restart.
constexpr Duration kUnreachableVoterTimeout = std::chrono::seconds(3);
constexpr Duration kReachableVoterTimeout = std::chrono::seconds(15);
constexpr Duration kRestartTimeout = std::chrono::seconds(60);

std::atomic<bool> is_restart_announced = false;

std::mutex request_mutex;
std::map<NodeId, TimePoint> last_request_times;

bool has_recent_request(NodeId peer) {
  const std::lock_guard lock(request_mutex);
  const auto found = last_request_times.find(peer);
  return found != last_request_times.end() && Clock::now() < found->second + kRestartTimeout;
}

// A voter that does not answer is not current.
snapshot_protocol::DescribeRepairs::Reply describe_voter(RpcEndpoint& rpc, const RestartTurn::Voter& voter) {
  if (!voter.is_reachable) return {};
  try {
    return SnapshotClient(rpc, voter.id, {.reply_timeout = kReplyTimeout})
        .call_source(snapshot_protocol::DescribeRepairs{});
  } catch (const TransferError&) {
    return {};
  }
}

}  // namespace

RestartTurn::RestartTurn(RpcEndpoint& rpc, NodeId self_id, const VoterLister& list_voters) {
  const TimePoint started_at = Clock::now();
  std::map<NodeId, TimePoint> deadlines;
  // The lowest ID keeps its announcement, and the others withdraw theirs.
  for (bool must_yield = false;; std::this_thread::sleep_for(kPollInterval)) {
    is_restart_announced = !std::exchange(must_yield, false);
    bool has_turn = is_restart_announced;
    for (const Voter& voter : list_voters()) {
      const auto state = describe_voter(rpc, voter);
      const Duration timeout = state.is_restart_announced || has_recent_request(voter.id) ? kRestartTimeout
                               : voter.is_reachable ? kReachableVoterTimeout
                                                    : kUnreachableVoterTimeout;
      TimePoint& deadline = deadlines[voter.id];
      deadline = std::max(deadline, started_at + timeout);
      if (Clock::now() > deadline || (state.is_current && !state.is_restart_announced)) continue;
      has_turn = false;
      must_yield |= state.is_restart_announced && voter.id < self_id;
    }
    if (has_turn) return;
  }
}

RestartTurn::~RestartTurn() {
  is_restart_announced = false;
}

void RestartTurn::record_request(NodeId peer) {
  const std::lock_guard lock(request_mutex);
  last_request_times[peer] = Clock::now();
}

bool RestartTurn::is_announced() {
  return is_restart_announced;
}

}  // namespace quorate::node
