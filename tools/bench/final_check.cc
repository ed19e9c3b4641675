#include "tools/bench/final_check.h"

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/sqlstate.h"
#include "tools/bench/parallel.h"

namespace quorate::bench {
namespace {

constexpr auto kPollInterval = std::chrono::milliseconds(50);
constexpr auto kMarkerTimeout = std::chrono::minutes(10);
constexpr auto kJobProgressTimeout = std::chrono::minutes(2);
// Not tied to the CPUs, since the threads that check a far node mostly wait for round trips.
constexpr size_t kMaxThreadCount = 48;
constexpr size_t kMaxThreadsPerNode = 8;

void wait_for_jobs(SqlClient& client, Violations& violations) {
  int64_t first_job_id = 0;
  TimePoint deadline;
  while (true) {
    const SqlResult pending = client.execute("SELECT id FROM quorate_jobs WHERE state = 'pending' LIMIT 1");
    if (pending.get_row_count() == 0) break;
    if (std::exchange(first_job_id, pending.get_integer(0, 0)) != pending.get_integer(0, 0)) {
      deadline = Clock::now() + kJobProgressTimeout;
    } else if (Clock::now() > deadline) {
      violations.add(
          fmt::format("job {} is still pending after {} minutes", first_job_id, kJobProgressTimeout.count()));
      break;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  const SqlResult failed =
      client.execute("SELECT id, error FROM quorate_jobs WHERE state = 'failed' LIMIT 10");
  for (int row = 0; row < failed.get_row_count(); ++row) {
    violations.add(fmt::format("job {} failed: {}", failed.get_text(row, 0), failed.get_text(row, 1)));
  }
}

// Returns the digest of each range.
std::vector<uint64_t> check_node(const Topology& topology, const NodeConfig& node, const Checker& checker,
                                 const std::string& marker, Violations& violations) {
  std::vector<uint64_t> digests(checker.get_range_count());
  std::atomic<size_t> next_range_index = 0;
  const size_t thread_count =
      std::clamp<size_t>(kMaxThreadCount / topology.config.nodes.size(), 1, kMaxThreadsPerNode);
  run_in_parallel(thread_count, [&](size_t) {
    SqlClient client(topology, {node}, kMarkerTimeout);
    wait_for_marker(client, marker);
    for (size_t index = next_range_index++; index < digests.size(); index = next_range_index++) {
      digests[index] = checker.check_range(
          index, [&](const std::string& statement) { return client.execute(statement); },
          [&](const std::string& violation) {
            violations.add(fmt::format("node {}: {}", node.name, violation));
          });
    }
  });
  return digests;
}

// Names are hexadecimal in SQL, since they contain site names from the command line.
std::string quote_marker(const std::string& name) {
  return fmt::format("'{:02x}'", fmt::join(std::vector<uint8_t>(name.begin(), name.end()), ""));
}

}  // namespace

void write_marker(SqlClient& client, const std::string& name) {
  client.execute(
      fmt::format("INSERT INTO bench_markers VALUES ({}) ON CONFLICT DO NOTHING", quote_marker(name)));
}

bool has_marker(SqlClient& client, const std::string& name) {
  return client.execute("SELECT 1 FROM bench_markers WHERE name = " + quote_marker(name)).get_row_count() > 0;
}

void wait_for_marker(SqlClient& client, const std::string& name) {
  for (const TimePoint deadline = Clock::now() + kMarkerTimeout; Clock::now() < deadline;) {
    try {
      if (has_marker(client, name)) return;
    } catch (const SqlError& error) {
      if (error.get_sqlstate() != sqlstate::kUndefinedTable) throw;
    }
    std::this_thread::sleep_for(kPollInterval);
  }
  throw std::runtime_error(
      fmt::format("marker {:?} is missing after {} minutes", name, kMarkerTimeout.count()));
}

void check_all_nodes(const Topology& topology, const Checker& checker, const std::string& marker,
                     Violations& violations) {
  SqlClient client(topology, topology.get_writable_nodes());
  wait_for_jobs(client, violations);
  write_marker(client, marker);

  const std::vector<NodeConfig>& nodes = topology.config.nodes;
  std::vector<std::vector<uint64_t>> digests(nodes.size());
  run_in_parallel(nodes.size(), [&](size_t index) {
    digests[index] = check_node(topology, nodes[index], checker, marker, violations);
  });
  for (size_t index = 1; index < nodes.size(); ++index) {
    if (digests[index] == digests[0]) continue;
    violations.add(fmt::format("nodes {} and {} hold different receipts", nodes[0].name, nodes[index].name));
  }
}

}  // namespace quorate::bench
