#include "node/write/preparation_table.h"

#include <gtest/gtest.h>

namespace quorate::node {
namespace {

TEST(PreparationTable, VoterBlocksAQuorumOnlyIfTheOtherIsBusyOrUnreachable) {
  const consensus::Membership membership = consensus::make_membership(
      {{.name = "a1", .site = "a"}, {.name = "b1", .site = "b"}, {.name = "c1", .site = "c"}});
  const consensus::Quorum quorum({membership});
  const NodeId fast_peer = membership.members[1].id;
  const NodeId slow_peer = membership.members[2].id;
  PreparationTable table;
  TimePoint now;
  const auto blocks_quorum = [&](NodeId peer, uint64_t number, NodeId unreachable_peer = {}) {
    const auto is_reachable = [&](NodeId node) { return node != unreachable_peer; };
    return table.record_report(peer, {{{1}, number}}, quorum, is_reachable, now).at(0).blocks_quorum;
  };
  EXPECT_FALSE(blocks_quorum(fast_peer, 1));
  EXPECT_TRUE(blocks_quorum(slow_peer, 1));
  now += std::chrono::seconds(1);
  EXPECT_FALSE(blocks_quorum(fast_peer, 2));
  EXPECT_FALSE(blocks_quorum(slow_peer, 1));
  EXPECT_TRUE(blocks_quorum(slow_peer, 1, fast_peer));
}

}  // namespace
}  // namespace quorate::node
