// Compares the pages of replicas, which are identical if they have the same layout ID.
#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "storage/checkpoint/checkpoint_manifest.h"

namespace quorate::backup {

struct PageDigest {
  storage::LayoutId layout_id;
  uint64_t hash = 0;
};

// Reads the checkpoint in `state_directory`, in constant memory. Throws CorruptionError.
PageDigest compute_page_digest(const std::filesystem::path& state_directory);

struct PageComparison {
  std::vector<std::vector<std::string>> layouts;  // The names of the nodes that have each.
  std::vector<std::string> problems;              // One for each layout whose nodes differ.
};

// `digests` are by node name, and of one log position.
PageComparison compare_pages(const std::map<std::string, PageDigest>& digests);

}  // namespace quorate::backup
