#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <mutex>

#include "node/database.h"

namespace quorate::node {

// Holds reads until this node has applied what they must see. A linearizable read first needs a read
// index from the master, from a request that was made after the read arrived. Thread-safe.
class ReadBarrier {
 public:
  // Gets nullopt when the read may start.
  using OnPassed = Callback<std::optional<Error>>;

  // `on_read_index_needed` asks the owner to call start_request. Unless `is_urgent`, an earlier request is
  // open, and the owner may collect more reads first. `find_read_index` returns a read index that needs no
  // request, if there is one.
  explicit ReadBarrier(std::function<void(bool is_urgent)> on_read_index_needed,
                       std::function<std::optional<Index>()> find_read_index = {})
      : on_read_index_needed_(std::move(on_read_index_needed)),
        find_read_index_(std::move(find_read_index)) {}

  void wait(SnapshotRequest request, OnPassed on_passed);

  // Assigns the reads that have no request yet to one that the caller is about to send. IDs increase.
  void start_request(uint64_t request_id);
  // Answers the requests up to `request_id`.
  void finish_requests(uint64_t request_id, Index read_index);

  void set_applied_index(Index index);
  // No read passes before the node has applied `index`, or while it is nullopt.
  void set_first_readable_index(std::optional<Index> index);
  // Fails the reads that are interrupted or have waited too long. Scans them, so call it rarely.
  // If this node `is_lagging`, no read waits at all.
  void expire_reads(TimePoint now, bool is_lagging = false);

 private:
  struct Read {
    SnapshotRequest request;
    TimePoint arrived_at;
    OnPassed on_passed;
  };
  using Reads = std::vector<Read>;

  bool is_readable(Index index) const;
  void release_reads(std::unique_lock<std::mutex> lock);

  const std::function<void(bool)> on_read_index_needed_;
  const std::function<std::optional<Index>()> find_read_index_;

  std::mutex mutex_;
  Index applied_index_;
  std::optional<Index> first_readable_index_;
  Reads unrequested_;
  absl::btree_map<uint64_t, Reads> by_request_id_;
  absl::btree_map<Index, Reads> by_index_;
};

}  // namespace quorate::node
