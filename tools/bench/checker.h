// Compares a node's tables with the clients' histories, row by row.
#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <optional>
#include <span>
#include <vector>

#include "tools/bench/computed/ledger_rows.h"
#include "tools/bench/history.h"
#include "tools/bench/sql_result.h"

namespace quorate::bench {

// The users are split into ranges, so that results are small and ranges can be checked in parallel.
// Thread-safe.
class Checker {
 public:
  using QueryFunction = absl::FunctionRef<SqlResult(const std::string& statement)>;
  using ReportFunction = absl::FunctionRef<void(const std::string& violation)>;

  struct Options {
    // Receipts of other generator threads then count in the sums, and are otherwise ignored.
    bool has_other_clients = false;
    // The tables started with the LedgerRows of this many users. Then only the users of the histories are
    // checked, and the preloaded receipts of one in `sample_interval` of them.
    uint32_t generated_user_count = 0;
    uint32_t sample_interval = 256;
    size_t page_size = 20'000;
  };

  Checker(uint64_t seed, const std::deque<History>& histories, Options options);

  size_t get_range_count() const { return ranges_.size(); }
  size_t get_committed_count() const { return count_receipts(Presence::kRequired); }
  size_t get_unknown_count() const { return count_receipts(Presence::kOptional); }
  size_t get_refused_count() const { return count_receipts(Presence::kForbidden); }

  // Checks `receipts` against the histories, and `accounts` and `summary_cache` against `receipts`. Returns
  // a digest of the receipt IDs found, which must be the same on all nodes. Rows that equal, byte for byte,
  // those that an earlier call has found correct are only hashed.
  uint64_t check_range(size_t range_index, QueryFunction run_query, ReportFunction report) const;

 private:
  enum class Presence : uint8_t { kRequired, kOptional, kForbidden };
  using ReceiptKey = std::pair<int64_t, int64_t>;  // User ID and receipt ID.
  struct ExpectedReceipt {
    uint64_t receipt_id;
    uint32_t user_id;
    Presence presence;

    ReceiptKey get_key() const { return {user_id, receipt_id}; }
  };
  struct Range {
    int64_t first_user_id;
    int64_t end_user_id;
    std::span<const ExpectedReceipt> receipts;
    std::vector<uint32_t> user_ids;  // If it has any, the range omits all others.
    bool omits_preloaded_receipts = false;
  };
  struct RangeRows {
    std::vector<std::pair<std::span<const ExpectedReceipt>, SqlResult>> pages;
    SqlResult accounts;
    SqlResult summaries;
  };
  // Of the last rows of a range that were checked.
  struct Verdict {
    std::mutex mutex;
    std::optional<uint64_t> correct_row_hash;
    uint64_t digest = 0;
  };

  void split_all_users();
  void split_written_users(uint32_t sample_interval);
  size_t count_receipts(Presence presence) const;
  RangeRows fetch_range(const Range& range, QueryFunction run_query) const;
  uint64_t check_rows(const Range& range, const RangeRows& rows, ReportFunction report) const;
  void check_page(std::span<const ExpectedReceipt> expected, const SqlResult& rows,
                  ReportFunction report) const;
  bool is_from_other_client(int64_t receipt_id) const;

  uint64_t seed_;
  bool has_other_clients_;
  size_t page_size_;
  std::optional<LedgerRows> generated_rows_;
  std::vector<uint64_t> first_receipt_ids_;
  std::vector<ExpectedReceipt> receipts_;  // In key order.
  std::vector<Range> ranges_;              // Without `generated_rows_`, they cover all user IDs.
  mutable std::deque<Verdict> verdicts_;   // By range.
};

}  // namespace quorate::bench
