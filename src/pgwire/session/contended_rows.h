#pragma once

#include <array>
#include <atomic>
#include <mutex>
#include <span>

#include "dialect/command.h"
#include "dialect/lock.h"

namespace quorate::pgwire {

// The rows on which a node's blocks keep getting 40001, by the blocks' first statement. The next block that
// starts alike locks them first, so it needs no retry and a far site gets its turn. A wrong entry costs only
// time. See journal/bugs/far-block-starves.md. Thread-safe.
class ContendedRows {
 public:
  static constexpr Duration kLifetime = std::chrono::seconds(10);

  // Covers the text and the parameters.
  static uint64_t hash_statement(const sql::Statement& statement);

  // Is cheap, and false if list_rows would return nothing for any statement.
  bool has_rows(TimePoint now) const { return now < expires_at_.load(std::memory_order_relaxed); }
  std::vector<sql::Lock> list_rows(uint64_t statement_hash, TimePoint now);

  // `rows` are those that the block has read and updated. A row is listed from its second conflict on.
  void record_conflict(uint64_t statement_hash, std::vector<sql::Lock> rows, TimePoint now);
  // For a block that has locked the listed rows. Those that it did not update are no longer listed.
  void record_commit(uint64_t statement_hash, std::span<const sql::Lock> rows, TimePoint now);

 private:
  struct Entry {
    uint64_t statement_hash = 0;
    std::vector<sql::Lock> rows;
    bool is_listed = false;
    TimePoint expires_at;
  };

  // Returns false, and changes nothing, if `entry` is another statement's, has expired or has none of `rows`.
  bool try_confirm(Entry& entry, uint64_t statement_hash, std::span<const sql::Lock> rows, TimePoint now);
  Entry& get_entry(uint64_t statement_hash) { return entries_[statement_hash % entries_.size()]; }

  std::mutex mutex_;
  std::array<Entry, 1024> entries_;
  std::atomic<TimePoint> expires_at_;  // Of the last listed entry.
};

}  // namespace quorate::pgwire
