#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "tests/simulation/node.h"

namespace quorate::simulation {

constexpr std::string_view kSixVoters = "a1 a2 b1 b2 c1 c2";

// A node's site is the first letter of its name. An "n" after that, as in "an1", makes it a non-voter.
// A final "*", as in "c1*", names a second machine for that node, with another address.
NodeConfig make_node_config(std::string_view name);

// Simulated nodes, and the operations that tests and the fault injector apply to them. Lists of nodes are
// their names, separated by spaces.
class Cluster {
 public:
  // `names` are the nodes of the cluster file. No process is started. Unlike by default, the nodes trust
  // their disks after an outage, so that no scenario avoids that rule.
  Cluster(uint64_t seed, std::string_view names);

  // Adds a machine that the cluster file of the others does not list.
  Node& add_machine(std::string_view name);
  Node& get_node(std::string_view name);
  std::vector<Node*> get_nodes(std::string_view names);
  std::vector<Node*> get_all_nodes();
  // Returns the running master of the highest term, or nullptr.
  Node* find_master();

  void start_processes(std::string_view names);
  void kill_processes(std::string_view names);
  // Cuts the links between `names` and all other nodes, in both directions.
  void isolate_nodes(std::string_view names);
  // Cuts the links between the two lists, in both directions.
  void cut_links(std::string_view names, std::string_view other_names);

  // Submits a write to every master that takes one, each `interval`, until the next call. 0 stops it.
  void set_write_load(Duration interval, size_t payload_bytes = 16);
  void run_for(Duration duration) { environment.scheduler.run_for(duration); }
  // Returns whether `condition` held within `timeout`.
  bool run_until(absl::FunctionRef<bool()> condition, Duration timeout);
  // Returns whether a write that is submitted from now on commits within `timeout`.
  bool commit_write(Duration timeout);
  // Whether there is a master, and all its members serve reads and have applied `index`.
  bool has_converged(Index index);

  TimePoint get_time() const { return environment.scheduler.get_time(); }
  Index get_commit_index() const { return environment.checker.get_commit_index(); }
  // One line for each node, for failure messages.
  std::string describe_nodes();

  Environment environment;

 private:
  void schedule_write(uint64_t load_id, Duration interval, size_t payload_bytes);

  std::deque<Node> nodes_;
  uint64_t load_id_ = 0;
};

}  // namespace quorate::simulation
