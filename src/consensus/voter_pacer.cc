#include "consensus/voter_pacer.h"

#include <algorithm>
#include <ranges>

namespace quorate::consensus {
namespace {

// A voter executes this backlog during the election that follows the loss of the master.
constexpr Duration kMinPacedLag = 400ms;
constexpr Duration kMaxPacedLag = 5s;
// What a paced voter must execute at least, of the master's rate without pacing.
constexpr uint64_t kMinVoterRatePercent = 80;
// What the pacing aims for, of the master's present rate.
constexpr uint64_t kTargetVoterRatePercent = 110;

constexpr Duration kSampleInterval = 100ms;
constexpr Duration kRateWindow = 300ms;
// For one sample.
constexpr uint64_t kMinSpeedPercent = 80;
constexpr uint64_t kMaxSpeedPercent = 115;

constexpr Duration kPacingPeriod = 6ms;
constexpr double kMinRunningShare = 1.0 / 3;
// Pacing hides the rate that the clients offer, so it stops this often to measure that.
constexpr Duration kProbeInterval = 2s;

}  // namespace

void VoterPacer::run_timers() {
  if (samples_.empty() || context_.now - samples_.back().time >= kSampleInterval) {
    add_sample();
    update_running_share();
  }
  const Duration offset = context_.now.time_since_epoch() % kPacingPeriod;
  const auto running_time = std::chrono::duration_cast<Duration>(kPacingPeriod * running_share_);
  is_pausing_ = offset >= running_time;
  if (running_time < kPacingPeriod)
    context_.request_wakeup(context_.now - offset + (is_pausing_ ? kPacingPeriod : running_time));
}

void VoterPacer::update_running_share() {
  const TimePoint now = context_.now;
  if (running_share_ < 1) paced_time_ = now;
  if (running_share_ < 1 && now - unpaced_time_ >= kProbeInterval) {
    running_share_ = 1;
    probe_end_ = now + kRateWindow;
  }
  if (now < probe_end_) return;
  if (running_share_ == 1) {
    unpaced_time_ = now;
    unpaced_count_ = count_appended_entries();
  }
  const bool has_probed = running_share_ == 1 && now - paced_time_ < kProbeInterval;
  absl::flat_hash_map<NodeId, uint64_t> allowed_percents;
  for (const NodeId id : context_.get_quorum().get_voters()) {
    if (is_current(id)) {
      abandoned_ids_.erase(id);
      allowed_percents[id] = kMaxSpeedPercent;
      continue;
    }
    allowed_percents[id] = abandoned_ids_.contains(id) ? 0 : get_allowed_percent(id);
    if (has_probed && allowed_percents[id] == 0) abandoned_ids_.insert(id);
  }
  running_share_ =
      std::clamp(running_share_ * static_cast<double>(find_speed_percent(allowed_percents)) / 100,
                 kMinRunningShare, 1.0);
}

void VoterPacer::add_sample() {
  Sample& sample = samples_.emplace_back(Sample{context_.now, context_.log.get_end().index});
  for (const Progress& follower : replicator_.get_followers())
    sample.votes[follower.id] = follower.get_vote();
  while (samples_.size() > 1 && context_.now - samples_[1].time >= kMaxPacedLag) samples_.pop_front();
}

const VoterPacer::Sample* VoterPacer::find_sample(Duration age) const {
  const auto newest_first = std::views::reverse(samples_);
  const auto found = std::ranges::find_if(
      newest_first, [&](const Sample& sample) { return context_.now - sample.time >= age; });
  return found == newest_first.end() ? nullptr : &*found;
}

uint64_t VoterPacer::count_appended_entries() const {
  const Sample* earlier = find_sample(kRateWindow);
  return earlier == nullptr ? 0 : samples_.back().end_index - earlier->end_index;
}

bool VoterPacer::is_current(NodeId id) const {
  if (id == context_.self) return true;
  const Progress* follower = replicator_.find_follower(id);
  if (follower == nullptr || !follower->is_active(context_.now)) return false;
  // One flush ends the wait of all received batches, however many they are.
  const Index received_index = follower->acknowledgement.received_index;
  const uint64_t unflushed_count =
      received_index - std::min(follower->acknowledgement.flushed_index, received_index);
  const Sample* due = find_sample(kMinPacedLag + peers_.get_round_trip(id).value_or(Duration()));
  return due == nullptr || follower->get_vote() + unflushed_count >= due->end_index;
}

uint64_t VoterPacer::get_allowed_percent(NodeId id) const {
  const Index vote = samples_.back().get_vote(id);
  const Sample* due = find_sample(kMinPacedLag);
  // It may have been behind since before this mastership.
  if (due == nullptr || vote < samples_.front().end_index) return 0;
  const Index earlier_vote = find_sample(kRateWindow)->get_vote(id);
  // The rate of a voter that has just resumed is not known yet.
  if (due->get_vote(id) >= earlier_vote || earlier_vote >= vote) return 0;
  const uint64_t voted_count = vote - earlier_vote;
  const uint64_t appended_count = std::max<uint64_t>(count_appended_entries(), 1);
  if (voted_count * 100 < std::max(appended_count, unpaced_count_) * kMinVoterRatePercent) return 0;
  return std::clamp(voted_count * 100 * 100 / appended_count / kTargetVoterRatePercent, kMinSpeedPercent,
                    kMaxSpeedPercent);
}

// After each possible loss, the fastest remaining quorum counts. Voters that are all in one site can only
// lose single nodes.
uint64_t VoterPacer::find_speed_percent(const absl::flat_hash_map<NodeId, uint64_t>& allowed_percents) const {
  const Quorum& quorum = context_.get_quorum();
  const bool loses_sites = quorum.get_memberships().back().spans_two_sites();
  const auto get_site = [&](NodeId id) -> const std::string& { return quorum.find_member(id)->config.site; };
  uint64_t speed_percent = kMaxSpeedPercent;
  for (const NodeId lost_id : quorum.get_voters()) {
    const Index quorum_percent = quorum.get_voted_index([&](NodeId id) {
      const bool is_lost = loses_sites ? get_site(id) == get_site(lost_id) : id == lost_id;
      return Index{is_lost ? 0 : allowed_percents.at(id)};
    });
    if (quorum_percent.value != 0) speed_percent = std::min(speed_percent, quorum_percent.value);
  }
  return speed_percent;
}

}  // namespace quorate::consensus
