#include "node/snapshot/layout_source.h"

#include <gtest/gtest.h>

namespace quorate::node {
namespace {

class LayoutSourceTest : public testing::Test {
 protected:
  // Member 0 is the master, and member 1 has its layout. Later members are nearer.
  LayoutSourceTest() {
    for (const uint64_t layout : {7, 7, 8, 9}) {
      members_.push_back(
          {.id = {members_.size()},
           .is_voter = true,
           .round_trip = std::chrono::milliseconds(10 - members_.size()),
           .state = {{.is_master = members_.empty(), .is_current = true, .layout_id = {layout}}}});
    }
  }

  std::vector<uint64_t> list_members_with_a_turn() const {
    std::vector<uint64_t> ids;
    for (const MemberLayout& member : members_) {
      if (find_layout_source(member.id, members_) != nullptr) ids.push_back(member.id.value);
    }
    return ids;
  }

  std::vector<MemberLayout> members_;
};

TEST_F(LayoutSourceTest, OneMemberCopiesTheNearestWithTheMastersLayout) {
  EXPECT_EQ(list_members_with_a_turn(), std::vector<uint64_t>{2});
  EXPECT_EQ(find_layout_source(NodeId{2}, members_), &members_[1]);
}

TEST_F(LayoutSourceTest, NoMemberRestartsWhileAVoterIsMissing) {
  members_[1].state.reset();
  EXPECT_TRUE(list_members_with_a_turn().empty());
  members_[1].is_voter = false;
  EXPECT_EQ(find_layout_source(NodeId{2}, members_), members_.data());
}

TEST_F(LayoutSourceTest, MemberWithOtherLibrariesIsSkipped) {
  members_[2].state->semantics.libraries = {{"ICU", "99"}};
  EXPECT_EQ(list_members_with_a_turn(), std::vector<uint64_t>{3});
}

}  // namespace
}  // namespace quorate::node
