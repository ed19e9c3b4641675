// Results that are produced in batches, as their client reads them. See journal/long-reads.md.
#pragma once

#include "base/error.h"
#include "base/interrupt.h"
#include "base/memory/memory_pool.h"
#include "sql/hasher.h"

namespace quorate::sql {

// The rows that follow the values of a StatementResult. Not thread-safe, but may move between threads.
class ResultStream {
 public:
  virtual ~ResultStream() = default;

  // Replaces `values` with the next batch, which may be empty. Returns false if no rows follow that. Blocks,
  // so it runs only in a reader task. Throws SqlException, and then does so in every later call.
  virtual bool read_batch(std::vector<Value>& values, const Interrupt& interrupt) = 0;
  // Whether it holds memory that another query has been refused after `start`.
  virtual bool has_lease_contended_since(TimePoint /*start*/) const { return false; }
};

// A batch ends with the row that takes it to this size. A block's digest covers whole batches, so the rule
// belongs to the log's payload version.
constexpr size_t kResultBatchBytes = 256 * kKiB;
// `result_bytes` counts as limits::kMaxResultBytes does. The sum is about the memory of the values.
constexpr size_t estimate_batch_bytes(size_t result_bytes, size_t value_count) {
  return result_bytes + 32 * value_count;
}

// Holds streams, cursors and the results of suspended portals.
MemoryPool& get_portal_pool();

// Covers the batches that a query of a block has produced so far. Its client has seen no other row, so the
// block's commit repeats no more.
class StreamDigest {
 public:
  void add_batch(std::span<const Value> values, bool is_last);
  // `error` has ended the query in place of a batch. It counts as one if a repetition would get it too.
  void add_error(const Error& error);
  // The query has read more than pages, so that its repetition needs the log.
  void record_side_effect() { has_side_effect_ = true; }

  uint64_t get_batch_count() const { return batch_count_; }
  // Whether it covers the whole result.
  bool is_complete() const { return is_complete_; }
  Digest get_digest() const { return hasher_.get_digest(); }
  // Makes `expectation` describe those batches.
  void update_expectation(Expectation& expectation) const;

 private:
  Hasher hasher_;
  uint64_t batch_count_ = 0;
  bool has_side_effect_ = false;
  bool is_complete_ = false;
};

// Call before `command` is encoded, while none of its streams runs.
void update_streamed_expectations(Command& command);

}  // namespace quorate::sql
