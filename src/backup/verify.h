#pragma once

#include <set>

#include "backup/content_digest.h"
#include "base/cluster_config.h"

namespace quorate::backup {

enum class VerifyMethod {
  kAutomatic,  // Copies a small database, and compares a larger one in place.
  // Copies each node, and rolls all copies forward to one index. That also compares nodes with different
  // layouts, names the tables that differ, and checks each index against its table. See journal/backup.md.
  kCopies,
  // The nodes hash their records, and then one range of pages after another, each at an index of its own.
  kInPlace,
};

struct VerifyOptions {
  std::set<std::string> node_names;  // If empty, all members.
  VerifyMethod method = VerifyMethod::kAutomatic;
  std::filesystem::path scratch_directory;  // For the copies. Must be missing or empty.
  size_t max_bytes_per_second = 0;
};

struct Verification {
  Index index;                                    // Every part was compared at or after it.
  std::map<std::string, ContentDigest> digests;   // By name, of the nodes that could be read.
  std::vector<std::string> problems;              // Differences, and nodes that could not be read.
  std::vector<std::vector<std::string>> layouts;  // The groups of nodes that have identical pages.
};

// Returns one of Verification::problems.
std::string describe_omission(const std::string& node_name, std::string_view reason);

// Compares the contents of running nodes. Those that differ from the majority then repair themselves.
Verification verify_nodes(const ClusterConfig& config, const VerifyOptions& options);

}  // namespace quorate::backup
