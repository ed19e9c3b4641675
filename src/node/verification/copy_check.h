// A file copy of a running node can hold pages of different checkpoints, each with a valid checksum. Only a
// comparison with a peer finds them.
#pragma once

#include "node/snapshot/page_fetcher.h"
#include "node/verification/state_comparison.h"

namespace quorate::node {

// Compares the pages of a DataDirectory::is_unchecked_copy with those of its peers. Not thread-safe.
class CopyCheck {
 public:
  struct Result {
    storage::PageSet wrong_pages;
    // False if all reachable peers have other page layouts, as after an upgrade.
    bool is_complete = true;
    // Implies `!is_complete`. No peer is an unchecked copy, or several peers all have one layout.
    bool has_confirmed_peer_layout = false;
  };

  // `wait` sleeps for its argument, and may throw.
  CopyCheck(RpcEndpoint& rpc, StateSampler& sampler, PeerLister list_peers,
            std::function<void(Duration)> wait)
      : rpc_(rpc), sampler_(sampler), list_peers_(std::move(list_peers)), wait_(std::move(wait)) {}

  // Blocks until the pages up to `page_count` have a verdict, or this node turns out to have no peer.
  Result compare_pages(storage::PageNumber page_count);

 private:
  bool wait_for_peer();
  std::optional<Result> compare_range(storage::PageRange range, std::vector<NodeId> ids);

  RpcEndpoint& rpc_;
  StateSampler& sampler_;
  const PeerLister list_peers_;
  const std::function<void(Duration)> wait_;
  std::optional<NodeId> original_id_;  // A peer that is no copy, and has taken part in the last comparison.
};

}  // namespace quorate::node
