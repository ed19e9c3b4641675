#include "consensus/election.h"

#include <algorithm>
#include <utility>

namespace quorate::consensus {
namespace {

constexpr Duration kMaxTimerJitter = 20ms;
// Candidates that do not reach each other have the same rank. After a split vote, their next starts must
// differ by more than a round trip.
constexpr Duration kMaxRetryJitter = 300ms;
// Covers the better candidate's pre-vote and the arrival of its vote request.
constexpr Duration kYieldPeriod = 150ms;
// A vote waits for flushes, so on a slow disk it can outlast the timeout in every term. After this many terms
// without a master, each further one doubles the timeout.
constexpr int kUndelayedTermCount = 2;
constexpr int kMaxTimeoutDoublingCount = 4;

}  // namespace

void Election::on_vote_request(NodeId from, Incarnation incarnation, const VoteRequest& request) {
  if (!context_.is_recovered) return;
  const bool is_granted = request.is_pre_vote ? decide_pre_vote(from, request) : decide_vote(from, request);
  if (is_granted) {
    context_.send_message(from, VoteGrant{request.is_pre_vote, incarnation, context_.durable.incarnations,
                                          context_.needs_read_index});
  }
}

bool Election::decide_pre_vote(NodeId from, const VoteRequest& request) {
  // A candidate that needs the grant of a node which cannot vote for batches could not commit.
  if (has_live_master() || !context_.can_vote()) return false;
  const LogShape log = context_.log.get_uncommitted_shape();
  if (is_more_recent(log, request.log)) {
    // The candidate may be unable to win without this vote, so waiting for the timer only costs time.
    if (phase_ == Phase::kIdle && context_.now >= yield_end_ && context_.can_be_master() &&
        !is_vote_pending()) {
      start_phase(Phase::kPreVote);
    }
    return false;
  }
  const bool is_better = is_more_recent(request.log, log) || std::pair(request.placement_cost_us, from) <
                                                                 std::pair(campaign_cost_us_, context_.self);
  if (phase_ != Phase::kIdle && !is_better) return context_.now - timer_start_ >= kYieldPeriod;
  // A candidate that cannot be reached will not hear this grant.
  if (peers_.get_round_trip(from) && yielded_to_.insert(from).second)
    yield_end_ = context_.now + kYieldPeriod;
  return true;
}

bool Election::decide_vote(NodeId from, const VoteRequest& request) {
  NodeId& voted_for = context_.durable.voted_for;
  if (voted_for != NodeId() && voted_for != from) return false;
  if (is_more_recent(context_.log.get_uncommitted_shape(), request.log)) return false;
  voted_for = from;
  reset();
  timer_start_ += peers_.get_round_trip(from).value_or(Duration());
  return true;
}

void Election::on_vote_grant(NodeId from, Incarnation incarnation, const VoteGrant& grant) {
  context_.merge_incarnations(grant.incarnations);
  if (phase_ != (grant.is_pre_vote ? Phase::kPreVote : Phase::kVote)) return;
  if (grant.candidate != context_.incarnation) return;
  grants_[from] = incarnation;
  needs_resumption_ |= grant.is_pre_vote && grant.needs_resumption;
}

void Election::on_resignation(const Resignation& resignation) {
  if (context_.has_master_resigned) return;
  context_.has_master_resigned = true;
  context_.master.reset();
  reset();
  if (resignation.successor == NodeId()) {
    timer_start_ -= kElectionTimeout - kElectionRankStep;
  } else if (resignation.successor == context_.self && context_.can_be_master()) {
    start_phase(Phase::kVote);
    was_handed_over_ = true;
    dropped_ = resignation.dropped;
  }
}

void Election::on_new_term() {
  ++masterless_term_count_;
  if (phase_ != Phase::kIdle) reset();
}

void Election::reset() {
  phase_ = Phase::kIdle;
  timer_start_ = context_.now;
  timer_jitter_ = context_.get_random_duration(kMaxTimerJitter);
  yield_end_ = {};
  yielded_to_.clear();
}

void Election::run_timers() {
  const TimePoint now = context_.now;
  if (context_.master) on_master_elected();
  if (!context_.can_be_master() || (context_.master && context_.master_contact_time > timer_start_)) {
    reset();
    return;
  }
  if (now < yield_end_) return;
  if (phase_ != Phase::kPreVote && has_timer_expired()) start_phase(Phase::kPreVote);
  if (phase_ == Phase::kPreVote && has_quorum()) start_phase(Phase::kVote);
  if (phase_ != Phase::kIdle && now - request_time_ >= kRequestInterval) send_requests();
}

bool Election::has_live_master() const {
  return context_.master && context_.has_heard_master_within(kPreVoteRefusalPeriod);
}

// Whether this node has just voted for a candidate that may yet win.
bool Election::is_vote_pending() const {
  const NodeId voted_for = context_.durable.voted_for;
  return !context_.master && !context_.has_master_resigned && voted_for != NodeId() &&
         voted_for != context_.self && context_.now - timer_start_ < kPreVoteRefusalPeriod;
}

bool Election::has_timer_expired() const {
  if (context_.get_quorum().is_reached([&](NodeId id) { return id == context_.self; })) return true;
  const Duration elapsed = context_.now - timer_start_;
  if (elapsed < kElectionTimeout) return false;
  Duration timeout = kElectionTimeout + timer_jitter_ + peers_.get_placement_rank() * kElectionRankStep;
  if (phase_ == Phase::kVote) {
    const std::vector<NodeId> peers = peers_.get_peers_by_distance();
    if (!peers.empty()) timeout += *peers_.get_round_trip(peers.back());
  }
  const int doubling_count =
      std::clamp(masterless_term_count_ - kUndelayedTermCount, 0, kMaxTimeoutDoublingCount);
  return elapsed >= timeout + kElectionTimeout * ((1 << doubling_count) - 1);
}

bool Election::has_quorum() const {
  return context_.get_quorum().is_reached([&](NodeId id) {
    const auto grant = grants_.find(id);
    return grant != grants_.end() && grant->second == context_.get_incarnation(id);
  });
}

void Election::start_phase(Phase phase) {
  phase_ = phase;
  timer_start_ = context_.now;
  campaign_cost_us_ = peers_.get_placement_cost_us(context_.self).value_or(UINT64_MAX);
  grants_ = {{context_.self, context_.incarnation}};
  was_handed_over_ = false;
  dropped_.reset();
  const bool needs_resumption = std::exchange(needs_resumption_, false) || context_.needs_read_index;
  if (phase == Phase::kVote) {
    // The current term, and this log's last, may have come from another history since the recovery skipped
    // terms.
    const Term term = context_.durable.term;
    const bool must_skip = needs_resumption || term > context_.log.get_end().term + kTrustTermGap / 2;
    context_.enter_term(term + 1 + (must_skip ? context_.draw_term_skip() : 0));
    context_.durable.voted_for = context_.self;
    ++masterless_term_count_;
    timer_jitter_ = context_.get_random_duration(kMaxRetryJitter);
    yield_end_ = {};
    yielded_to_.clear();
  }
  send_requests();
}

void Election::send_requests() {
  request_time_ = context_.now;
  for (const NodeId voter : context_.get_quorum().get_voters()) {
    if (voter == context_.self) continue;
    context_.send_message(voter, VoteRequest{phase_ == Phase::kPreVote, context_.log.get_uncommitted_shape(),
                                             campaign_cost_us_});
  }
}

}  // namespace quorate::consensus
