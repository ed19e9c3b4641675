#include "node/write/preparation_reports.h"

#include <gtest/gtest.h>

namespace quorate::node {
namespace {

using execution::Readiness;

constexpr Term kTerm{3};
constexpr Index kAnnouncementIndex{100};

struct PreparationReportsTest : testing::Test {
  NodeId get_node(size_t index) const { return membership.members[index].id; }

  void report_prepared(size_t node_index, Term term = kTerm) {
    reports.record_report(get_node(node_index), term, {kAnnouncementIndex});
  }

  Readiness get_readiness(NodeId unreachable_node = {}) const {
    const auto is_reachable = [&](NodeId node) { return node != unreachable_node; };
    return reports.make_status(get_node(0), kTerm, membership, is_reachable)
        .get_readiness(kAnnouncementIndex);
  }

  consensus::Membership membership = consensus::make_membership(
      {{.name = "a1", .site = "a"}, {.name = "a2", .site = "a"}, {.name = "b1", .site = "b"}});
  PreparationReports reports;
};

TEST_F(PreparationReportsTest, QuorumSpansTwoSites) {
  EXPECT_EQ(get_readiness(), Readiness::kNoQuorum);
  report_prepared(1);
  EXPECT_EQ(get_readiness(), Readiness::kNoQuorum);
  report_prepared(2);
  EXPECT_EQ(get_readiness(), Readiness::kAllReachableNodes);
}

TEST_F(PreparationReportsTest, UnreachableNodeIsNeitherAwaitedNorCounted) {
  report_prepared(2);
  EXPECT_EQ(get_readiness(), Readiness::kQuorum);
  EXPECT_EQ(get_readiness(get_node(1)), Readiness::kAllReachableNodes);
  EXPECT_EQ(get_readiness(get_node(2)), Readiness::kNoQuorum);
}

TEST_F(PreparationReportsTest, ReportEndsWithItsTermAndItsConnection) {
  report_prepared(2, Term{2});
  EXPECT_EQ(get_readiness(), Readiness::kNoQuorum);
  report_prepared(2);
  reports.record_connection(get_node(2));
  EXPECT_EQ(get_readiness(), Readiness::kNoQuorum);
}

TEST_F(PreparationReportsTest, SoleMemberNeedsNoReport) {
  membership.members.resize(1);
  EXPECT_EQ(get_readiness(), Readiness::kAllReachableNodes);
}

}  // namespace
}  // namespace quorate::node
