#include "consensus/quorum.h"

#include <gmock/gmock.h>

#include <map>

#include "consensus/test_support.h"

namespace quorate::consensus {
namespace {

auto make_set(std::initializer_list<std::string> names) {
  return [nodes = make_membership(make_nodes(names))](NodeId id) { return nodes.has_voter(id); };
}

TEST(QuorumTest, NeedsAMajority) {
  const Quorum quorum({make_membership(make_six_nodes())});
  EXPECT_TRUE(quorum.is_reached(make_set({"a1", "a2", "b1", "c2"})));
  EXPECT_FALSE(quorum.is_reached(make_set({"a1", "b1", "c1", "d1"})));
  EXPECT_TRUE(quorum.is_blocked(make_set({"a1", "b1", "c1"})));
  EXPECT_FALSE(quorum.is_blocked(make_set({"a1", "a2"})));
}

TEST(QuorumTest, NeedsTwoSitesIfThereAreTwo) {
  const Quorum quorum({make_membership(make_nodes({"a1", "a2", "a3", "a4", "b1"}))});
  EXPECT_FALSE(quorum.is_reached(make_set({"a1", "a2", "a3", "a4"})));
  EXPECT_TRUE(quorum.is_reached(make_set({"a1", "a2", "b1"})));
  EXPECT_TRUE(quorum.is_blocked(make_set({"b1"})));
  EXPECT_TRUE(Quorum({make_membership(make_nodes({"a1", "a2", "a3"}))}).is_reached(make_set({"a1", "a3"})));
}

TEST(QuorumTest, IgnoresLearnersAndNonVoters) {
  Membership membership = make_membership(make_nodes({"a1", "b1", "c1"}));
  membership = apply_change(membership, AddNode{{.name = "d1", .site = "d"}});
  membership = apply_change(membership, AddNode{{.name = "e1", .site = "e", .is_voter = false}});
  const Quorum quorum({membership});
  EXPECT_FALSE(quorum.is_reached(make_set({"a1", "d1", "e1"})));
  EXPECT_TRUE(quorum.is_reached(make_set({"a1", "b1"})));
}

TEST(QuorumTest, PendingChangeNeedsBothMemberships) {
  const Membership old_membership = make_membership(make_six_nodes());
  const Quorum quorum({old_membership, apply_change(old_membership, RemoveNode{"c2"})});
  EXPECT_FALSE(quorum.is_reached(make_set({"a1", "a2", "b1"})));
  EXPECT_TRUE(quorum.is_reached(make_set({"a1", "a2", "b1", "c2"})));
  EXPECT_FALSE(quorum.is_blocked(make_set({"b2", "c1", "c2"})));
}

TEST(QuorumTest, VotedIndexIsTheGreatestThatAQuorumHasReached) {
  std::map<NodeId, Index> votes;
  for (const auto& [name, index] :
       std::map<std::string, uint64_t>{{"a1", 9}, {"a2", 8}, {"a3", 7}, {"b1", 3}, {"c1", 5}}) {
    votes[make_test_id(name)] = {index};
  }
  const Quorum quorum({make_membership(make_nodes({"a1", "a2", "a3", "b1", "c1"}))});
  EXPECT_EQ(quorum.get_voted_index([&](NodeId id) { return votes.at(id); }), Index{5});
}

TEST(MembershipTest, FindsTheSiteThatCommitsDependOn) {
  EXPECT_EQ(find_critical_site(make_membership(make_six_nodes())), std::nullopt);
  EXPECT_EQ(find_critical_site(make_membership(make_nodes({"a1", "b1", "b2", "b3", "c1"}))), "b");
}

TEST(MembershipTest, SingleSiteMustBeAllowed) {
  const Membership membership = make_membership(make_nodes({"a1", "a2"}));
  EXPECT_THAT(find_membership_error(membership, false),
              testing::Optional(testing::HasSubstr("allow_single_site")));
  EXPECT_EQ(find_membership_error(membership, true), std::nullopt);
}

}  // namespace
}  // namespace quorate::consensus
