// The protocol's intervals and timeouts. They affect availability, never safety.
// journal/election-timing.md derives them.
#pragma once

#include "base/types.h"

namespace quorate::consensus {

using std::chrono_literals::operator""us;
using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr Duration kTickInterval = 5ms;
// A longer gap between ticks is a pause or a clock jump, and counts as this much.
constexpr Duration kMaxTickStep = 100ms;

// Failure detection.
constexpr Duration kHeartbeatInterval = 50ms;
constexpr Duration kPreVoteRefusalPeriod = 250ms;  // After the last message from the master.
constexpr Duration kElectionTimeout = 350ms;       // Of the best placed voter.
constexpr Duration kElectionRankStep = 50ms;       // Added for each better placed voter.
constexpr Duration kQuorumTimeout = 800ms;         // A master without a quorum resigns.
constexpr Duration kMasterSilenceTimeout = 1s;     // A silent master is forgotten.
constexpr Duration kFlushTimeout = 1500ms;
constexpr Duration kPingInterval = 100ms;
constexpr Duration kRemoteNonVoterPingInterval = 2s;

// Requests.
constexpr Duration kRequestInterval = 100ms;  // Between repeats of a vote or recovery request.
constexpr Duration kResendTimeout = 300ms;
constexpr Duration kDiskTrustDelay = 3s;          // How long recovery waits for a missing site.
constexpr Duration kOperatorPermitTimeout = 10s;  // The operator's command repeats its request.
// How long a node listens for peers that it does not know, before it forms a cluster or resumes one that lies
// within a site. Peers dial and ping several times in this period.
constexpr Duration kDiscoveryPeriod = 500ms;
// How long a message from a formed cluster's node, other than its master, prevents a formation.
constexpr Duration kClusterContactTimeout = 5 * kRemoteNonVoterPingInterval;
// If a trusted disk was an old copy after all, the absent nodes hold commits of terms that nobody here
// knows, possibly after a skip of their own. Skipping a random multiple of the gap keeps positions unique, so
// that the absent nodes can detect the conflict.
constexpr uint64_t kTrustTermGap = 1000;
constexpr uint64_t kMaxTrustTermGapCount = 1'000'000;

// Replication.
// While batches are less than this apart, commits, votes and reads travel with them and their
// acknowledgements. See Core::set_batch_interval for the exception.
constexpr Duration kMaxPiggybackDelay = 1500us;
constexpr Duration kReceiptDelay = 10ms;  // A follower that cannot vote yet reports receipt after this.
constexpr Duration kRelayTimeout = 25ms;  // Beyond the round trip.
constexpr Duration kRelayBypassPeriod = 1s;
constexpr Duration kMaxCaughtUpLag = 250ms;
constexpr Duration kMaxCommitDelay = 1s;  // See Core::should_defer_commands.
constexpr Duration kReadRequestSpacing = 1ms;
constexpr Duration kForcedVoteDelay = 2s;
constexpr Duration kSnapshotCooldown = 60s;  // After any snapshot, before an optional one.

// Handover.
constexpr Duration kPauseTimeout = 300ms;
constexpr Duration kHandoverTimeout = 500ms;
constexpr Duration kInheritedLogTimeout = 500ms;  // For a new master to execute the batches of earlier terms.
constexpr Duration kPlacementHoldPeriod = 750ms;  // A successor must stay better placed this long.
constexpr Duration kPlacementCooldown = 10s;      // After a handover.
// A master resigns if its batches have not reached a quorum for this long, although that answers heartbeats.
// It then seeks no mastership for kPlacementCooldown.
constexpr Duration kDeliveryTimeout = 5s;

// Slow disks.
constexpr Duration kSlowFlushTime = 50ms;  // More than a far quorum costs.
constexpr Duration kSlowPageReadTime = 50ms;
constexpr Duration kMaxVoteLag = 1s;           // Behind commits. A slower voter campaigns last.
constexpr Duration kSlowDiskPeriod = 2s;       // Of slow flushes or reads, after which a master hands over.
constexpr Duration kSlowDiskHoldPeriod = 60s;  // Without such a period, after which it may return.

// The extra time that timeouts allow for sending or flushing `byte_count`, at 80 Mbit/s.
constexpr Duration get_transfer_allowance(size_t byte_count) {
  return std::chrono::microseconds(byte_count / 10);
}

}  // namespace quorate::consensus
