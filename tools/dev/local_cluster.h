// A whole cluster on this machine: one `quorate serve` process a node, behind the link emulator.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <filesystem>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/cluster_config.h"
#include "tools/dev/cpu_partition.h"
#include "tools/dev/process.h"
#include "tools/emulator/network.h"

namespace quorate::dev {

// Sites are named a, b, c, ... in order, and their nodes a1, a2, ..., voters first.
struct SiteLayout {
  size_t voter_count = 2;
  size_t non_voter_count = 0;
};

struct LocalClusterOptions {
  std::string name = "ledger";
  std::vector<SiteLayout> sites = std::vector<SiteLayout>(3);
  std::optional<size_t> memory_limit_bytes;  // For each node.
  std::optional<size_t> log_retention_bytes;
  std::optional<std::string> preferred_master_site;
  bool use_tls = false;  // With a self-signed certificate for localhost and 127.0.0.1.
  bool use_emulation = true;
  // On a large machine, gives each node its own CPUs, and `client_cpu_percent` to the constructing thread.
  bool use_cpu_partition = true;
  std::optional<int> client_cpu_percent;
  bool use_free_ports = true;  // Otherwise SQL ports start at 5441, peer ports at 7441, HTTP ports at 8441.

  // Initial link conditions. Traffic inside a site is not delayed or limited.
  std::chrono::microseconds near_round_trip = std::chrono::milliseconds(10);  // Between a and b.
  std::chrono::microseconds far_round_trip = std::chrono::milliseconds(40);   // Between other sites.
  std::chrono::microseconds jitter{0};
  double loss_fraction = 0;
  uint64_t bits_per_second = 1'000'000'000;

  // Holds the cluster file, the data and the logs, and is kept. If empty, a new directory under $TMPDIR
  // is used and removed at the end.
  std::filesystem::path directory;
  std::filesystem::path executable = "/proc/self/exe";
  std::vector<std::string> serve_arguments;  // Further ones for each node.
};

// Whether this user may set `use_emulation`. Like LocalCluster, it must precede the process's first thread.
bool can_emulate_links();

// Thread-safe. A `target` is the name of a node, the name of a site, or "all". Failures, including an
// unknown name or a link operation without emulation, throw std::runtime_error.
//
// The nodes and the temporary directory do not outlive this process, even if it gets SIGKILL.
class LocalCluster {
 public:
  // Starts all nodes and does not wait for them. Without root, emulation moves this process into a user
  // namespace, so the first LocalCluster must be constructed before the process starts any thread.
  explicit LocalCluster(const LocalClusterOptions& options);

  // Kills the nodes and removes the temporary directory now, without waiting for calls in progress.
  void shut_down() { cleanup_.finish(); }

  // The cluster's name, password (user `admin`), certificate, and nodes with their addresses.
  const ClusterConfig& get_config() const { return config_; }
  const std::filesystem::path& get_directory() const { return directory_; }
  std::filesystem::path get_config_path() const;
  std::filesystem::path get_data_directory(const std::string& node) const;
  std::filesystem::path get_log_path(const std::string& node) const;
  std::string get_connection_string(const std::string& node) const;  // A libpq URI with the password.
  std::vector<std::string> get_site_names() const;
  std::vector<std::string> get_node_names(const std::string& target) const;
  std::optional<pid_t> get_process_id(const std::string& node) const;  // nullopt if it is not running.
  bool is_paused(const std::string& node) const;
  bool is_emulated() const { return network_ != nullptr; }

  // The running node that reports itself master in the highest term, if any.
  std::optional<std::string> find_master() const;
  // Waits until /health returns 200 on all nodes of `target`. Throws on timeout, or if one of them has
  // exited, with the end of its log.
  void wait_until_healthy(const std::string& target, std::chrono::milliseconds timeout) const;

  // These return once the processes have exited or started, and skip nodes already in that state.
  void kill_nodes(const std::string& target);       // SIGKILL.
  void terminate_nodes(const std::string& target);  // SIGTERM.
  void start_nodes(const std::string& target);
  void restart_nodes(const std::string& target);  // With SIGTERM.
  void wipe_nodes(const std::string& target);     // Kills them, and deletes their data directories.
  void pause_nodes(const std::string& target);    // SIGSTOP.
  void resume_nodes(const std::string& target);

  // Runs `quorate` with `arguments` and this cluster's file, on the CPUs of the last node. Returns its exit
  // code and its output. Calls must not overlap.
  std::pair<int, std::string> run_subcommand(std::vector<std::string> arguments) const;

  // Drops all packets between `target` and the nodes outside it. Clients can still connect.
  void isolate_nodes(const std::string& target);
  // Drops all packets between two targets, in both directions or only from `source` to `destination`.
  void cut_links(const std::string& first, const std::string& second);
  void cut_links_one_way(const std::string& source, const std::string& destination);
  // Removes the cuts between two targets, in both directions.
  void heal_links(const std::string& first = "all", const std::string& second = "all");

  // One direction of the link between two sites.
  emulator::LinkConditions get_link_conditions(const std::string& source_site,
                                               const std::string& destination_site) const;
  void set_link_conditions(const std::string& source_site, const std::string& destination_site,
                           const emulator::LinkConditions& conditions);
  emulator::LinkCounters get_link_counters(const std::string& source_site,
                                           const std::string& destination_site) const;
  // CPU time of the emulator's threads, which run in this process.
  std::chrono::nanoseconds get_emulator_cpu_time() const;

 private:
  ClusterConfig make_config(const LocalClusterOptions& options);
  std::map<std::string, Address> reserve_previous_peer_addresses();
  Address reserve_address(bool use_free_port, size_t default_port, std::string_view remedy);
  void set_initial_link_conditions(const LocalClusterOptions& options);
  size_t get_node_index(const std::string& node) const;
  std::vector<size_t> get_node_indexes(const std::string& target) const;
  bool is_running(size_t node_index) const;                                       // Needs mutex_.
  void signal_nodes(const std::vector<size_t>& node_indexes, int signal_number);  // Needs mutex_.
  void set_cuts(const std::string& source, const std::string& destination, bool is_cut);
  emulator::Network& get_network() const;
  emulator::Link& get_link(const std::string& source_site, const std::string& destination_site) const;

  std::filesystem::path executable_;
  std::vector<std::string> serve_arguments_;
  CpuPartition cpus_;
  std::unique_ptr<emulator::Network> network_;  // Null without emulation. Its hosts are the nodes, in order.
  std::filesystem::path directory_;
  CleanupProcess cleanup_;
  std::vector<Descriptor> port_reservations_;
  ClusterConfig config_;
  mutable std::mutex mutex_;                              // Guards processes_.
  std::vector<std::unique_ptr<ChildProcess>> processes_;  // By node index. Null if never started or killed.
};

}  // namespace quorate::dev
