#include "node/vote_gate.h"

#include <gtest/gtest.h>

namespace quorate::node {
namespace {

TEST(VoteGateTest, FollowerWakesForTheSecondHalfOfAVote) {
  VoteGate gate;
  gate.update(VoteGate::Role::kFollower, {10});
  EXPECT_FALSE(gate.record_flush({20}));
  EXPECT_TRUE(gate.record_execution({20}));
  gate.update(VoteGate::Role::kFollower, {20});
  EXPECT_FALSE(gate.record_execution({40}));
  EXPECT_TRUE(gate.record_flush({30}));
}

TEST(VoteGateTest, MasterWakesForEachBatchAndForAFlushUnlessItIsLoaded) {
  VoteGate gate;
  EXPECT_TRUE(gate.record_execution({10}));
  EXPECT_TRUE(gate.record_flush({10}));
  gate.update(VoteGate::Role::kLoadedMaster, {10});
  EXPECT_TRUE(gate.record_execution({20}));
  EXPECT_FALSE(gate.record_flush({20}));
}

}  // namespace
}  // namespace quorate::node
