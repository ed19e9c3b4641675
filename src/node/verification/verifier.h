#pragma once

#include <thread>

#include "base/mailbox.h"
#include "base/wakeup.h"
#include "execution/replica.h"
#include "node/data_directory.h"
#include "node/snapshot/page_fetcher.h"
#include "node/verification/byte_pacer.h"
#include "node/verification/state_comparison.h"

namespace quorate::node {

// Reads this node's pages and records in paced passes, on a thread of its own. It verifies their checksums,
// and compares them with those of a peer. If they differ it asks all peers, and reports what a majority
// contradicts as damage. Data that no statement reads could otherwise decay on one node after another.
// The contradicted version first goes into quarantine, since the majority may be wrong. Thread-safe.
class Verifier {
 public:
  // A pass starts once in each `interval`, and lasts at most about that long.
  Verifier(RpcEndpoint& rpc, const DataDirectory& directory, execution::Replica& replica,
           PeerLister list_peers, Duration interval);
  ~Verifier();

  // Compares `part` next, with all peers.
  void request_comparison(const snapshot_protocol::StatePart& part);

 private:
  void check_copied_pages();
  void run_passes();
  bool has_write_burst();
  void verify_record_files();
  void verify_pages(storage::PageRange range, bool asks_all_peers);
  void verify_part(const snapshot_protocol::StatePart& part, bool asks_all_peers);
  void report_dissent(const Dissent& dissent, const Dissent& earlier_dissent);
  bool keep_outvoted_data(const storage::PageSet& pages, bool includes_records);
  void run_requested_comparisons();
  uint64_t get_bytes_per_second() const;
  void wait_for(Duration duration);

  RpcEndpoint& rpc_;
  const DataDirectory& directory_;
  execution::Replica& replica_;
  const PeerLister list_peers_;
  const Duration interval_;
  StateSampler sampler_;
  BytePacer pacer_;
  TimePoint rate_sampled_at_;
  Index sampled_index_;
  // Whether this node is an unconfirmed copy, and two or more peers have agreed with it throughout this pass.
  bool is_confirming_copy_ = false;
  storage::PageSet unreported_pages_;  // Are outvoted, and in quarantine.
  Mailbox<snapshot_protocol::StatePart> requested_parts_;
  Wakeup wakeup_;
  std::jthread thread_;
};

}  // namespace quorate::node
