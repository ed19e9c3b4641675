#include "node/cluster_change_tracker.h"

#include <gtest/gtest.h>

#include "base/sqlstate.h"
#include "consensus/log_shape.h"
#include "consensus/timing.h"

namespace quorate::node {
namespace {

// Drives a sole voter, whose sequencer pauses only when the test says so.
class ClusterChangeTrackerTest : public testing::Test {
 protected:
  void run_ticks(int count) {
    for (; count > 0; --count) {
      core_.tick(now_ += consensus::kTickInterval);
      tracker_.advance_changes(core_, now_);
      for (const consensus::Action& action : core_.take_output().actions) {
        if (const auto* write = std::get_if<consensus::WriteBatch>(&action)) {
          core_.on_flushed(write->epoch, consensus::get_end(write->batch));
          core_.on_executed(consensus::get_end(write->batch));
        }
      }
    }
  }

  void submit_change(ClusterChange change, TimePoint deadline, std::optional<ClusterChangeOutcome>& outcome) {
    tracker_.submit_change(std::move(change), {.deadline = deadline},
                           [&outcome](ClusterChangeOutcome result) { outcome = std::move(result); });
  }

  TimePoint now_ = Clock::now();
  consensus::Core core_{
      {.node_name = "a1", .nodes = {{.name = "a1", .site = "a"}}, .allow_single_site = true}, {}, now_};
  ClusterChangeTracker tracker_;
};

TEST_F(ClusterChangeTrackerTest, ChangeFollowsAnEarlierOneThatHasTimedOut) {
  run_ticks(200);
  ASSERT_EQ(core_.get_role(), consensus::Role::kMaster);
  std::optional<ClusterChangeOutcome> addition;
  submit_change(
      consensus::AddNode{{.name = "a2", .site = "a", .peer_address = {"other", 1}, .is_voter = false}}, now_,
      addition);
  run_ticks(2);
  ASSERT_EQ(std::get<Error>(addition.value()).sqlstate, sqlstate::kStatementCompletionUnknown);

  std::optional<ClusterChangeOutcome> removal;
  submit_change(consensus::RemoveNode{"a2"}, TimePoint::max(), removal);
  run_ticks(1000);
  EXPECT_FALSE(removal);
  for (int count = 0; count < 2; ++count) {
    core_.on_sequencer_paused(core_.get_term());
    run_ticks(5);
  }
  EXPECT_EQ(std::get<std::string>(removal.value()), "a2");
  EXPECT_EQ(core_.get_membership().members.size(), 1);
}

}  // namespace
}  // namespace quorate::node
