#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <set>

#include "consensus/replicator.h"

namespace quorate::consensus {

// Slows a master down while a voter falls behind that the loss of a site would make necessary. No write could
// commit after that loss until the voter had executed its backlog. The master starts commands only during a
// share of every few milliseconds. So pacing causes no gap, and costs little while the master has time to
// spare. A voter that is stopped, over a fifth slower than the master or far behind slows nothing. See
// journal/voter-pacing.md.
class VoterPacer {
 public:
  VoterPacer(Context& context, const PeerMonitor& peers, const Replicator& replicator)
      : context_(context), peers_(peers), replicator_(replicator) {}

  void run_timers();

  // Whether the master should start no command now.
  bool is_pausing() const { return is_pausing_; }
  double get_paused_share() const { return 1 - running_share_; }

 private:
  struct Sample {
    Index get_vote(NodeId id) const { return votes.contains(id) ? votes.at(id) : Index(); }

    TimePoint time;
    Index end_index;
    absl::flat_hash_map<NodeId, Index> votes;
  };

  void add_sample();
  void update_running_share();
  // Returns the newest sample that is `age` old, or null.
  const Sample* find_sample(Duration age) const;
  uint64_t count_appended_entries() const;  // In the window for rates.
  bool is_current(NodeId id) const;
  // The speed that a voter which is behind allows, in percent of the present one, or 0 if that would cost too
  // much.
  uint64_t get_allowed_percent(NodeId id) const;
  uint64_t find_speed_percent(const absl::flat_hash_map<NodeId, uint64_t>& allowed_percents) const;

  Context& context_;
  const PeerMonitor& peers_;
  const Replicator& replicator_;
  std::deque<Sample> samples_;
  double running_share_ = 1;
  bool is_pausing_ = false;
  TimePoint unpaced_time_;
  uint64_t unpaced_count_ = 0;  // count_appended_entries at that time.
  TimePoint paced_time_;
  TimePoint probe_end_;
  std::set<NodeId> abandoned_ids_;  // Too slow just after the pacing ended, and not current since.
};

}  // namespace quorate::consensus
