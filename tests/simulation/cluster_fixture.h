#pragma once

#include <gmock/gmock.h>

#include <optional>

#include "tests/simulation/cluster.h"

namespace quorate::simulation {

// The base of the scripted scenarios. The checker watches each of them, and fails it by throwing.
class ClusterTest : public testing::Test {
 protected:
  using DiskCopies = std::vector<std::pair<Node*, std::unique_ptr<SimulatedFileSystem>>>;

  // Starts `names`, waits until they have all applied a write, and lets the master's placement settle.
  void form_cluster(std::string_view names = kSixVoters, uint64_t seed = 1) {
    cluster_.emplace(seed, names);
    start_and_settle(names);
  }

  void start_and_settle(std::string_view names) {
    cluster_->start_processes(names);
    cluster_->run_for(3s);
    expect_convergence();
  }

  // Expects that a new write commits and reaches all members.
  void expect_convergence(Duration timeout = 5s) {
    ASSERT_TRUE(cluster_->commit_write(timeout)) << cluster_->describe_nodes();
    const Index index = cluster_->get_commit_index();
    ASSERT_TRUE(cluster_->run_until([&] { return cluster_->has_converged(index); }, timeout))
        << cluster_->describe_nodes();
  }

  Node& get_node(std::string_view name) { return cluster_->get_node(name); }
  Network& get_network() { return cluster_->environment.network; }
  const Checker& get_checker() const { return cluster_->environment.checker; }

  Node& get_master() {
    Node* master = cluster_->find_master();
    if (master == nullptr) throw std::runtime_error("no master: " + cluster_->describe_nodes());
    return *master;
  }

  void move_mastership(std::string_view name) {
    Node& successor = get_node(name);
    get_master().run_input([&](consensus::Core& core) {
      EXPECT_EQ(core.transfer_mastership(successor.get_id()), std::nullopt);
    });
    ASSERT_TRUE(cluster_->run_until([&] { return cluster_->find_master() == &successor; }, 1s));
    expect_convergence();
  }

  void restart_processes(std::string_view names) {
    cluster_->kill_processes(names);
    cluster_->start_processes(names);
  }

  void wipe_and_restart(std::string_view names) {
    cluster_->kill_processes(names);
    for (Node* node : cluster_->get_nodes(names)) node->wipe_disk();
    cluster_->start_processes(names);
  }

  void commit_writes(int count) {
    for (int index = 0; index < count; ++index)
      ASSERT_TRUE(cluster_->commit_write(6s)) << cluster_->describe_nodes();
    cluster_->run_for(200ms);
  }

  DiskCopies copy_disks(std::string_view names) {
    DiskCopies copies;
    for (Node* node : cluster_->get_nodes(names)) copies.emplace_back(node, node->copy_disk());
    return copies;
  }

  void restore_disks(const DiskCopies& copies, bool is_detectable) {
    for (const auto& [node, copy] : copies) {
      node->kill_process();
      node->restore_disk(*copy, is_detectable);
    }
    cluster_->run_for(100ms);  // Delivers the messages in transit.
  }

  // Runs for `duration`, and returns the longest time in which nothing committed.
  Duration measure_longest_commit_gap(Duration duration) {
    Duration longest_gap{};
    for (const TimePoint end = cluster_->get_time() + duration; cluster_->get_time() < end;) {
      const TimePoint start = cluster_->get_time();
      const Index index = cluster_->get_commit_index();
      cluster_->run_until([&] { return cluster_->get_commit_index() > index; }, end - start);
      longest_gap = std::max(longest_gap, cluster_->get_time() - start);
    }
    return longest_gap;
  }

  // Returns the time that a linearizable read takes to get its index, or `timeout`.
  Duration measure_read(std::string_view name, Duration timeout = 1s) {
    Node& node = get_node(name);
    const TimePoint start = cluster_->get_time();
    node.submit_read();
    cluster_->run_until([&] { return node.get_pending_read_count() == 0; }, timeout);
    return cluster_->get_time() - start;
  }

  template <typename Body>
  static bool has_body(const consensus::Message& message) {
    return std::holds_alternative<Body>(message.body);
  }

  std::optional<Cluster> cluster_;
};

}  // namespace quorate::simulation
