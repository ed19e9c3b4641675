#pragma once

#include "node/snapshot/snapshot_client.h"

namespace quorate::node {

// Returns the reachable members other than this node, nearest first. It may block.
using PeerLister = std::function<std::vector<NodeId>()>;

constexpr size_t kMaxFetchedPageCount = snapshot_protocol::kChunkBytes / storage::kPageBytes;

// Returns those of the pages `numbers` that one of `donor_ids` has intact, as they are at `checkpoint` of the
// node `owner_id`. A donor may be stalled, or damaged elsewhere. Each page carries its number and checksum.
// Takes up to kMaxFetchedPageCount numbers, and blocks for two seconds at most.
std::vector<storage::AlignedPage> fetch_pages(RpcEndpoint& rpc, NodeId owner_id,
                                              const storage::CheckpointMetadata& checkpoint,
                                              std::span<const NodeId> donor_ids,
                                              std::vector<storage::PageNumber> numbers);

struct Replacements {
  std::vector<storage::AlignedPage> pages;
  storage::PageSet lost_pages;  // Every donor has answered, and has them damaged too.
};

// Like fetch_pages, for pages that the owner has damaged. It also takes a page that no summary vouches for,
// if that has the damaged page's checksum. Blocks for four seconds at most.
Replacements fetch_replacements(RpcEndpoint& rpc, NodeId owner_id,
                                const storage::DatabaseFile::Checkpoint& checkpoint,
                                std::span<const NodeId> donor_ids, std::vector<storage::PageNumber> numbers);

}  // namespace quorate::node
