#pragma once

#include <random>
#include <string>
#include <vector>

namespace quorate::bench {

struct WorkloadOptions {
  // "call" is the ledger. "insert", "update" and "trigger" repeat one prepared statement of an ORM, without a
  // request ID. "mixed" has writes and queries of several kinds, and columns of several types.
  std::string shape = "call";
  bool has_auto_key = false;  // In the ledger's receipts.
  size_t command_count = 200'000;
  double rate = 40'000;
  uint64_t seed = std::random_device()();
};

// Each command is an encoded execution::Work.
struct Workload {
  std::vector<std::string> setup_commands;
  std::vector<std::string> commands;
};

Workload generate_workload(const WorkloadOptions& options);

}  // namespace quorate::bench
