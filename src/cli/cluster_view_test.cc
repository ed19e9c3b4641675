#include "cli/cluster_view.h"

#include <gmock/gmock.h>

namespace quorate::cli {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// All nodes serve, and the first is the master. A node's site is the first letter of its name.
ClusterView make_view(const std::vector<std::string>& voter_names) {
  ClusterView view;
  node::Status& master = view.statuses[voter_names.front()];
  master.role = "master";
  for (const std::string& name : voter_names) {
    master.members.push_back({name, name.substr(0, 1), /*is_voter=*/true, /*round_trip_ms=*/1.0});
    view.statuses[name].name = name;
    view.statuses[name].can_serve = true;
    view.statuses[name].master = voter_names.front();
  }
  for (auto& [name, status] : view.statuses) status.members = master.members;
  return view;
}

TEST(ClusterViewTest, CriticalSitesCountOnlyVotersThatServe) {
  ClusterView view = make_view({"a1", "a2", "b1", "b2", "c1", "c2"});
  EXPECT_THAT(view.find_critical_sites(), IsEmpty());
  view.statuses["b1"].can_serve = false;
  EXPECT_THAT(view.find_critical_sites(), ElementsAre("a", "c"));
  view.statuses["c1"].master = "d1";
  EXPECT_THAT(view.find_critical_sites(), ElementsAre("a", "b", "c"));
}

TEST(ClusterViewTest, CriticalSitesAccountForCutLinks) {
  ClusterView view = make_view({"a1", "b1", "c1"});
  view.statuses["b1"].members[2].round_trip_ms.reset();
  view.statuses["c1"].members[1].round_trip_ms.reset();
  EXPECT_THAT(view.find_critical_sites(), ElementsAre("a"));
}

TEST(ClusterViewTest, MajorityInOneSiteIsNoQuorum) {
  EXPECT_THAT(make_view({"a1", "a2", "b1"}).find_critical_sites(), ElementsAre("a", "b"));
}

TEST(ClusterViewTest, QuorumIsTheNearestVotersThatHaveVoted) {
  ClusterView view = make_view({"a1", "c1", "c2", "b1", "b2", "a2"});
  node::Status& master = view.statuses["a1"];
  master.commit_index = Index{7};
  for (node::MemberStatus& member : master.members) {
    member.round_trip_ms = 10 * (member.name[0] - 'a') + (member.name[1] - '1');
    member.voted_index = Index{7};
  }
  EXPECT_THAT(view.find_quorum(), ElementsAre("a1", "a2", "b1", "b2"));
  master.members[3].voted_index = Index{6};
  master.members[5].round_trip_ms.reset();
  EXPECT_THAT(view.find_quorum(), ElementsAre("a1", "b2", "c1", "c2"));
  master.members[4].round_trip_ms.reset();
  EXPECT_THAT(view.find_quorum(), IsEmpty());
}

TEST(ClusterViewTest, MasterOfTheHighestTermPrevails) {
  ClusterView view = make_view({"a1", "b1", "c1"});
  view.statuses["b1"].role = "master";
  view.statuses["b1"].term = Term{2};
  EXPECT_EQ(view.find_master()->name, "b1");
}

TEST(ClusterViewTest, WildcardHostIsReachedAtThePeerHost) {
  NodeConfig node;
  node.peer_address = {"a1.example.com", 7441};
  EXPECT_EQ(get_reachable_address(node, {"0.0.0.0", 8441}), (Address{"a1.example.com", 8441}));
  EXPECT_EQ(get_reachable_address(node, {"::", 8441}), (Address{"a1.example.com", 8441}));
  EXPECT_EQ(get_reachable_address(node, {"10.0.0.1", 8441}), (Address{"10.0.0.1", 8441}));
}

}  // namespace
}  // namespace quorate::cli
