#pragma once

#include <map>
#include <mutex>

#include "node/status/status.h"
#include "tools/bench/breakdown.h"
#include "tools/bench/deployment.h"
#include "tools/bench/load.h"
#include "tools/bench/periodic_task.h"
#include "tools/bench/system_usage.h"

namespace quorate::bench {

// The latest /status of each node that answered.
struct ClusterStatus {
  std::map<std::string, node::Status> nodes;
  uint64_t max_term = 0;  // The highest in which a master has been seen.
  uint64_t max_commit_index = 0;

  const node::Status* find_master() const;  // In max_term, or null.
};

// Totals since the start of the load.
struct Sample {
  Micros time = 0;
  Counters counters;
  ClusterStatus status;
  MachineUsage machine;
  double generator_cpu_seconds = 0;
  MetricsByNode metrics;  // Only between phases, with --breakdown.
  // The rest is known only for a local cluster.
  double emulator_cpu_seconds = 0;
  uint64_t link_bytes = 0;                    // Between all sites, in both directions.
  std::map<std::string, ProcessUsage> nodes;  // Across restarts.
};

// Samples the cluster and prints a line of progress once a second. Thread-safe.
class Monitor {
 public:
  Monitor(Deployment& deployment, Load& load);

  Sample take_sample();
  ClusterStatus get_status() const;
  std::vector<Sample> get_timeline() const;
  void set_label(std::string label);  // For the lines of progress.

 private:
  struct TrackedProcess {
    pid_t process_id = 0;
    ProcessUsage earlier;  // Of the node's processes that have exited.
    ProcessUsage total;
  };

  void poll_status();
  void sample_local_cluster(const dev::LocalCluster& cluster, Sample& sample);
  void print_progress();

  Deployment& deployment_;
  Load& load_;
  mutable std::mutex mutex_;
  ClusterStatus status_;
  std::vector<Sample> timeline_;
  std::string label_;
  std::mutex processes_mutex_;
  std::map<std::string, TrackedProcess> processes_;
  PeriodicTask status_task_;
  PeriodicTask progress_task_;
};

}  // namespace quorate::bench
