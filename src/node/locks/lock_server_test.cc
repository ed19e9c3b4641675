#include "node/locks/lock_server.h"

#include <gtest/gtest.h>

#include "node/locks/lock_client.h"

namespace quorate::node {
namespace {

using std::chrono::milliseconds;

const sql::Lock kLock{{sql::LockKind::kAdvisory, "", 7}};
constexpr LockClient::Master kMaster{NodeId{9}, Term{1}};

// Two nodes and their master, whose links deliver at once unless they are cut.
class LockLeaseTest : public testing::Test {
 protected:
  struct Node {
    NodeId id;
    LockClient client;
    bool is_connected = true;
    std::optional<LockOutcome> outcome;
  };

  Node make_node(uint64_t number) {
    return {NodeId{number},
            LockClient(execution::OriginId{number}, [this, number](NodeId, LockRequests requests) {
              if (get_node(NodeId{number}).is_connected)
                server_.receive_requests(NodeId{number}, std::move(requests), now_);
            })};
  }
  Node& get_node(NodeId id) { return id == first_.id ? first_ : second_; }

  void acquire(Node& node) {
    node.outcome.reset();
    node.client.submit({.connection_id = 1, .operation = AcquireLocks{.locks = {kLock}}},
                       [&node](LockOutcome outcome) { node.outcome = std::move(outcome); });
    node.client.flush(kMaster, now_);
  }
  std::shared_ptr<void> admit_write(const Node& node, std::vector<sql::Lock> released_locks = {}) {
    execution::Task task{.id = {execution::OriginId{node.id.value}}, .connection_id = 1};
    server_.admit_write(task, {node.outcome->lease->number, /*is_required=*/true, std::move(released_locks)});
    return task.lock_token;
  }
  void advance_time(Duration duration) {
    for (const TimePoint end = now_ + duration; now_ < end; now_ += milliseconds(10)) {
      first_.client.flush(kMaster, now_);
      second_.client.flush(kMaster, now_);
      server_.poll(now_);
    }
  }

  TimePoint now_;
  Index installed_index_{1};
  Node first_ = make_node(1);
  Node second_ = make_node(2);
  execution::LockedRows locked_rows_;
  LockServer server_{{.send_replies =
                          [this](NodeId id, const LockReplies& replies) {
                            if (get_node(id).is_connected) get_node(id).client.receive_replies(replies);
                          },
                      .get_installed_index = [this] { return installed_index_; },
                      .is_reachable = [this](NodeId id) { return get_node(id).is_connected; }},
                     locked_rows_,
                     installed_index_};
};

TEST_F(LockLeaseTest, StallOfTheMasterEndsNoLease) {
  acquire(first_);
  advance_time(milliseconds(100));
  first_.is_connected = false;
  server_.poll(now_ += 2 * kLockLeaseTimeout);
  first_.is_connected = true;
  advance_time(kLockLeaseTimeout);
  EXPECT_FALSE(first_.outcome->lease->is_lost);
}

TEST_F(LockLeaseTest, CommitReleasesItsLocksOnceItHasItsEntry) {
  acquire(first_);
  acquire(second_);
  std::shared_ptr<void> token = admit_write(first_, {kLock});
  advance_time(std::chrono::minutes(1));
  EXPECT_FALSE(second_.outcome);
  installed_index_ = Index{8};
  token.reset();
  server_.poll(now_);
  ASSERT_TRUE(second_.outcome);
  EXPECT_EQ(second_.outcome->result.release_index, Index{8});
}

TEST_F(LockLeaseTest, SilentNodeLosesItsLocksAfterItsAdmittedWrite) {
  acquire(first_);
  acquire(second_);
  std::shared_ptr<void> token = admit_write(first_);
  first_.is_connected = false;
  advance_time(kLockLeaseTimeout * 2);
  EXPECT_FALSE(second_.outcome);
  EXPECT_FALSE(admit_write(first_));
  token.reset();
  advance_time(milliseconds(10));
  EXPECT_TRUE(second_.outcome);

  EXPECT_FALSE(first_.outcome->lease->is_lost);
  first_.is_connected = true;
  advance_time(kLockHeartbeatInterval * 2);
  EXPECT_TRUE(first_.outcome->lease->is_lost);
}

TEST_F(LockLeaseTest, BrokenLinkEndsTheLeaseAtBothEnds) {
  acquire(first_);
  acquire(second_);
  first_.client.report_connected(kMaster.node);
  EXPECT_TRUE(first_.outcome->lease->is_lost);
  advance_time(milliseconds(10));
  EXPECT_TRUE(second_.outcome);
  EXPECT_FALSE(admit_write(first_));
}

TEST_F(LockLeaseTest, WaiterLearnsThatItsTermHasEnded) {
  acquire(first_);
  acquire(second_);
  second_.client.report_term(Term{2});
  ASSERT_TRUE(second_.outcome);
  EXPECT_FALSE(second_.outcome->lease);
  EXPECT_FALSE(second_.outcome->error);
}

TEST_F(LockLeaseTest, RequestFailsWithoutAMaster) {
  first_.client.submit({.operation = AcquireLocks{.locks = {kLock}}},
                       [this](LockOutcome outcome) { first_.outcome = std::move(outcome); });
  first_.client.flush(std::nullopt, now_);
  EXPECT_FALSE(first_.outcome);
  first_.client.flush(std::nullopt, now_ + 2 * limits::kMaxMasterWait);
  ASSERT_TRUE(first_.outcome);
  EXPECT_EQ(first_.outcome->error->sqlstate, sqlstate::kCannotConnectNow);
}

}  // namespace
}  // namespace quorate::node
