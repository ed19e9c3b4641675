#pragma once

#include <vector>

#include "tools/bench/run.h"

namespace quorate::bench {

struct Scenario {
  enum class Requirement { kAnyEngine, kQuorate, kLocalQuorate };

  const char* name;
  const char* description;
  Requirement requirement;
  void (*play)(Run& run);
  void (*configure)(RunOptions& options) = [](RunOptions&) {};
  std::string default_layout;  // For --layout. If it is empty, that option's own default applies.
};

std::vector<Scenario> get_speed_scenarios();
std::vector<Scenario> get_fault_scenarios();
std::vector<Scenario> get_overload_scenarios();
std::vector<Scenario> get_job_scenarios();
std::vector<Scenario> get_schema_scenarios();
Scenario get_repair_scenario();

// Whether `node` follows the master, and is less than a quarter of a second of load behind it.
bool has_caught_up(const ClusterStatus& status, const std::string& node, double rate);
void wait_for_catch_up(Run& run, const std::string& target);
// The follower nearest to the master outside its site, if there is another site.
const NodeConfig& find_near_follower(Run& run);

// Targets that several scenarios share. Call them after Run::finish.
void expect_burst_targets(Run& run, const Phase& phase);
void expect_job_targets(Run& run, const Phase& phase);
void expect_headline_p99(Run& run, const Phase& phase, double limit_ms);
void expect_full_goodput(Run& run, const Phase& phase);
void expect_no_election(Run& run, const Phase& phase);

}  // namespace quorate::bench
