#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/types.h"

namespace quorate::simulation {

class Cluster;

struct RunOptions {
  size_t phase_count = 12;
  bool is_tracing = false;
};

struct RunResult {
  std::optional<std::string> violation;
  bool has_exceeded_fault_model = false;  // The run ended early, without a verdict.
  uint64_t event_count = 0;
  uint64_t commit_count = 0;
  uint64_t mastership_count = 0;
  uint64_t snapshot_count = 0;
  uint64_t optional_snapshot_count = 0;
  uint64_t dropped_command_count = 0;
  uint64_t fork_count = 0;
  uint64_t alarm_count = 0;  // Of the nodes that end with conflicting commits.
  // Phases without a commit, because the healthy quorum needed a node that then had to recover again.
  uint64_t excused_phase_count = 0;
  bool has_forced_votes = false;
  Duration longest_resume_time{};  // From a fault that left a healthy, current quorum to the next commit.

  bool operator==(const RunResult&) const = default;
};

// Draws the options of the network and of the cores.
void draw_options(Cluster& cluster);
// Sets the counts of `result` that the cluster has kept.
void add_totals(Cluster& cluster, RunResult& result);

// Runs a random layout under load and random faults, then ends the faults and requires that every member
// applies a new write and answers a read. Phases of lasting faults follow, in which any connected, healthy
// quorum must commit. `seed` determines the run.
RunResult run_random_simulation(uint64_t seed, const RunOptions& options = {});

}  // namespace quorate::simulation
