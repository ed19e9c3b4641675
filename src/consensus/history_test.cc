#include "consensus/history.h"

#include <gtest/gtest.h>

#include "base/codec.h"
#include "consensus/test_support.h"

namespace quorate::consensus {
namespace {

const std::vector<Resumption> kResumptions{{make_position(10, 2000), Term{2}, /*time_ms=*/200},
                                           {make_position(30, 9000), Term{2001}, /*time_ms=*/300}};
const History kCluster{make_position(50, 9001), kResumptions};

// Checks both orders, and the form that a message header allows.
void expect_divergence(const History& history, bool is_expected) {
  EXPECT_EQ(have_diverged(kCluster, history), is_expected);
  EXPECT_EQ(have_diverged(history, kCluster), is_expected);
  EXPECT_EQ(have_diverged(kCluster, history.committed, history.get_last_resumption()), is_expected);
}

TEST(HistoryTest, PrefixHasNotDiverged) {
  expect_divergence({}, false);
  expect_divergence({make_position(9, 2)}, false);
  expect_divergence({make_position(29, 2001), std::span(kResumptions).first(1)}, false);
  expect_divergence({make_position(30, 9000), kResumptions}, false);
}

TEST(HistoryTest, CommitAtTheIndexOfAMissingResumptionHasDiverged) {
  expect_divergence({make_position(10, 2)}, true);
  expect_divergence({make_position(30, 2001), std::span(kResumptions).first(1)}, true);
}

TEST(HistoryTest, CommitInATermThatAResumptionHasSkippedHasDiverged) {
  expect_divergence({make_position(9, 3)}, true);
}

TEST(HistoryTest, OtherResumptionHasDivergedAlthoughItsTermFits) {
  const std::vector<Resumption> resumptions{{make_position(12, 5000), Term{2}, /*time_ms=*/100}};
  const History history{make_position(20, 5000), resumptions};
  expect_divergence(history, true);
  EXPECT_TRUE(is_later({make_position(10, 2000), std::span(kResumptions).first(1)}, history));
}

TEST(HistoryTest, MembershipRecordOfVersion1HasNoResumptions) {
  const Membership membership = make_membership(make_six_nodes());
  const MembershipRecord record =
      decode_membership_record(encode(1U) + encode(ClusterId{7}) + encode(membership) + encode(false));
  EXPECT_EQ(record.membership, membership);
  EXPECT_TRUE(record.resumptions.empty());
}

}  // namespace
}  // namespace quorate::consensus
