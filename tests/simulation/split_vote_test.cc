// Candidates that cannot reach each other must not split the votes term after term.
#include "tests/simulation/cluster_fixture.h"

namespace quorate::simulation {
namespace {

class SplitVoteTest : public ClusterTest {};

TEST_F(SplitVoteTest, CandidatesWithoutALinkStopSplittingVotes) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    form_cluster(kSixVoters, seed);
    move_mastership("a2");
    cluster_->cut_links("a1", "b1 c1");
    cluster_->cut_links("b1", "c1");
    cluster_->cut_links("b2", "c2");
    cluster_->run_for(500ms);
    cluster_->kill_processes("a2");
    EXPECT_TRUE(cluster_->commit_write(3s)) << "seed " << seed << "\n" << cluster_->describe_nodes();
  }
}

}  // namespace
}  // namespace quorate::simulation
