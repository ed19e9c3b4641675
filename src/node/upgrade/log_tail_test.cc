#include "node/upgrade/log_tail.h"

#include <gtest/gtest.h>

namespace quorate::node {
namespace {

// One letter for each of a1, a2, b1, b2, c1 and c2. '-': no tail. 'T' and 'U': tails of different terms.
// 'C': tail T, known to have committed. 'l': no tail, but has lost data. 'e': empty log. '?': no answer.
bool may_have_committed(std::string_view states,
                        decltype(&may_tail_have_committed) predicate = may_tail_have_committed) {
  std::vector<NodeConfig> nodes;
  TailReports reports;
  for (const std::string name : {"a1", "a2", "b1", "b2", "c1", "c2"}) {
    const char state = states[nodes.size()];
    nodes.push_back({.name = name, .site = name.substr(0, 1)});
    TailReport report{
        .has_lost_data = state == 'l', .is_unknown = state == 'e', .is_tail_committed = state == 'C'};
    if (std::isupper(state) != 0) report.tail_start = {Index{10}, Term{state == 'U' ? 3U : 2U}};
    if (state != '?') reports[make_node_id(nodes.back())] = report;
  }
  return predicate(consensus::make_membership(nodes), reports);
}

TEST(LogTailTest, TailThatNoQuorumHeldHasNotCommitted) {
  for (const char* states : {"------", "---???", "---TTT", "TTTUUU", "---T??", "lllTTT", "---Tee"})
    EXPECT_FALSE(may_have_committed(states)) << states;
}

TEST(LogTailTest, SilentNodesAndLostDisksMayHaveHeldAnyTail) {
  for (const char* states : {"--TTTT", "--????", "--TT??", "--TTee", "--lTT?", "-----C"})
    EXPECT_TRUE(may_have_committed(states)) << states;
}

TEST(LogTailTest, SuspectDisksAndOneSiteMayHaveLostTheTail) {
  for (const char* states : {"TT----", "TTlT--", "Tl----", "----??", "T----?"})
    EXPECT_TRUE(may_have_committed(states, may_disk_faults_hide_commit)) << states;
  for (const char* states : {"------", "-----?", "T-----", "llll--"})
    EXPECT_FALSE(may_have_committed(states, may_disk_faults_hide_commit)) << states;
}

}  // namespace
}  // namespace quorate::node
