#pragma once

#include <optional>
#include <string>

#include "consensus/byte_window.h"
#include "consensus/log_shape.h"
#include "consensus/timing.h"

namespace quorate::consensus {

struct RelayedRange {
  NodeId relay;
  Index first_index;
  Index last_index;
};

// What a master knows about one incarnation of one follower.
struct Progress {
  NodeId id;
  std::string site;
  bool is_in_own_site = false;  // That of the master.
  Incarnation incarnation;

  Acknowledgement acknowledgement;  // The latest.
  TimePoint acknowledgement_time;
  uint64_t confirmed_round = 0;  // The latest heartbeat that it answered after its recovery.
  Index confirmed_index;         // The same for batches.

  // While this is set, where its log ends is unknown, and it is sent no batches.
  std::optional<uint64_t> probe_id;
  TimePoint probe_time;

  Index next_index;
  Index received_index;
  TimePoint receipt_time;  // When received_index last rose, or a part of a large batch arrived.
  TimePoint
      delivery_time;  // When it last got any part of a batch, or had a batch to execute or none to expect.
  Index announced_commit_index;
  Index announced_site_index;                // See Replicator::get_site_commit_index.
  std::optional<ReadIndexReply> read_reply;  // Waits for the next append.
  ByteWindow unreceived;
  ByteWindow unvoted;
  Duration queue_delay{};               // How much longer than a round trip its last receipt took.
  std::optional<RelayedRange> relayed;  // Until it has received them.
  TimePoint relay_bypass_end;           // Until then it is sent its own copy.

  // It had voted for the whole log two round trips before `caught_up_time`. The marker is the next such
  // sample.
  TimePoint caught_up_time;
  Index marker_index;
  TimePoint marker_time;

  Index get_vote() const { return acknowledgement.is_recovered ? acknowledgement.voted_index : Index(); }
  Index get_unforced_vote() const { return std::min(get_vote(), acknowledgement.get_unforced_vote()); }
  // Whether no node can have counted a vote of this follower for `position`, as of `acknowledgement`.
  bool has_never_voted_for(LogPosition position) const {
    return acknowledgement.is_recovered && is_more_recent(position, acknowledgement.vote_bound);
  }
  // Whether it answers, and commits can count on it. One that reports a hang counts while it keeps up.
  bool is_active(TimePoint now) const {
    return now - acknowledgement_time < kQuorumTimeout && (acknowledgement.can_vote || is_caught_up(now));
  }
  bool is_caught_up(TimePoint now) const {
    return acknowledgement.is_recovered && now - caught_up_time < kMaxCaughtUpLag;
  }
};

}  // namespace quorate::consensus
