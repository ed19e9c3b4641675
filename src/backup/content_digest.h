// Digests of a state's logical contents. They do not depend on page numbers, which differ between layouts.
#pragma once

#include <filesystem>
#include <map>

#include "node/verification/record_digest.h"

namespace quorate::backup {

using node::PartDigest;

// By the part's description, such as `table "accounts"`, `definition of "accounts"` or `request IDs`.
using ContentDigest = std::map<std::string, PartDigest>;

// Reads the checkpoint in `state_directory`, and `records`, in constant memory. Skips the request IDs from
// before `request_horizon_ms`, which each node removes at its own time. Throws CorruptionError if the
// database is malformed or an index differs from its table.
ContentDigest compute_content_digest(const std::filesystem::path& state_directory,
                                     const storage::RecordStore& records, int64_t request_horizon_ms);

// Returns one line for each node and part in which the node differs from most of `digests`, which are by node
// name. If no version of a part is the most common one, all nodes are listed.
std::vector<std::string> list_differences(const std::map<std::string, ContentDigest>& digests);

}  // namespace quorate::backup
