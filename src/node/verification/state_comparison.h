// Compares a part of the replicas' states while they run. The nodes hash it at one log index, which they
// reach within moments, so that needs no copy and no long snapshot.
#pragma once

#include <map>

#include "node/snapshot/snapshot_client.h"

namespace quorate::node {

// By node. Those without an error have hashed each page, or all records, at one log position.
using StateHashes = std::map<NodeId, snapshot_protocol::HashState::Reply>;

// Not thread-safe.
class StateSampler {
 public:
  using ClientFactory = std::function<SnapshotClient(NodeId, SnapshotClient::Options)>;

  // `wait` sleeps for its argument, and may throw.
  StateSampler(ClientFactory make_client, std::function<void(Duration)> wait)
      : make_client_(std::move(make_client)), wait_(std::move(wait)) {}

  // Blocks. A node that does not answer, or keeps missing the index, gets an error.
  StateHashes collect_hashes(std::span<const NodeId> ids, const snapshot_protocol::StatePart& part,
                             uint64_t max_bytes_per_second);

 private:
  StateHashes collect_piecewise(std::span<const NodeId> ids, storage::PageRange range,
                                uint64_t max_bytes_per_second);
  Index find_latest_index(std::span<const NodeId> ids);
  StateHashes run_jobs(std::span<const NodeId> ids, const snapshot_protocol::HashState& request);

  const ClientFactory make_client_;
  const std::function<void(Duration)> wait_;
  uint64_t index_margin_ =
      0;  // How far ahead an index must be, so that no node has passed it when it is asked.
};

// What a node has that most of the comparable nodes do not.
struct Dissent {
  storage::PageSet pages;
  std::vector<std::string> record_parts;
  // Those of the above for which another version has a majority, not counting unconfirmed copies.
  storage::PageSet outvoted_pages;
  bool has_outvoted_records = false;
};

// Pages are compared only among the nodes of one layout. Returns nothing for a node that agrees with a
// majority.
std::map<NodeId, Dissent> find_dissents(const StateHashes& hashes, const snapshot_protocol::StatePart& part);

}  // namespace quorate::node
