#pragma once

#include <deque>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "consensus/options.h"
#include "consensus/output.h"

namespace quorate::consensus {

// The batches that the core can send: the log's tail, and what the driver has just read from disk.
class LogCache {
 public:
  LogCache(const Options& options, std::vector<Action>& actions) : options_(options), actions_(actions) {}

  void append_batch(const Batch& batch);
  void truncate_after(Index index);
  // Forgets the driver's reads, and flushed batches beyond the tail's byte limit.
  void evict_batches(Index flushed_index);

  // Whether at most Options::log_tail_bytes of flushed batches follow `index`.
  bool is_in_tail(Index index) const { return !tail_.empty() && tail_.front().first_index <= index; }
  // Returns batches from `first_index`: one, then more up to `max_bytes`, but none past the one that holds
  // `last_index`. Returns no batches if the disk lacks them, and nullopt while the driver reads them.
  std::optional<std::vector<Batch>> read_batches(Index first_index, Index last_index, size_t max_bytes);
  void on_log_read(Index first_index, std::vector<Batch> batches, const LogShape& shape);

 private:
  const Options& options_;
  std::vector<Action>& actions_;
  std::deque<Batch> tail_;
  size_t tail_bytes_ = 0;
  std::set<Index> pending_reads_;
  std::map<Index, std::vector<Batch>> completed_reads_;
};

}  // namespace quorate::consensus
