#pragma once

#include <thread>

#include "base/wakeup.h"
#include "node/snapshot/page_fetcher.h"

namespace quorate::node {

// Overwrites each damaged page of the database file with a peer's copy of the same version, on a thread of
// its own, while the reads of that page wait. That takes one round trip and no restart. It keeps trying the
// pages that no peer has, while SnapshotFetcher gets them with a later checkpoint.
class PageRepairer {
 public:
  PageRepairer(RpcEndpoint& rpc, storage::DatabaseFile& file, PeerLister list_peers);
  ~PageRepairer();

 private:
  void repair_new_pages();
  void retry_unrepaired_pages();
  void repair_pages(const storage::PageSet& numbers);

  RpcEndpoint& rpc_;
  storage::DatabaseFile& file_;
  const PeerLister list_peers_;
  storage::PageNumber next_retried_page_ = 0;
  Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace quorate::node
