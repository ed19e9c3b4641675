#include "tools/bench/read_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "tools/bench/receipt.h"

namespace quorate::bench {
namespace {

std::optional<std::string> check_account(const ReadExpectation& expectation, const SqlResult& rows) {
  const int64_t receipt_count = rows.get_row_count() == 1 ? rows.get_integer(0, 0) : 0;
  if (receipt_count >= expectation.min_receipt_count) return std::nullopt;
  return fmt::format("the account shows {} receipts after {} were acknowledged", receipt_count,
                     expectation.min_receipt_count);
}

// The summary may lag by any number of receipts, so only its shape can be checked during the load.
std::optional<std::string> check_summary(const SqlResult& rows) {
  if (std::cmp_less_equal(rows.get_row_count(), kCategoryCount)) return std::nullopt;
  return fmt::format("the summary has {} categories", rows.get_row_count());
}

std::optional<std::string> check_last_receipts(uint64_t seed, const ReadExpectation& expectation,
                                               const SqlResult& rows) {
  const int row_count = rows.get_row_count();
  if (std::cmp_less(row_count, std::min<size_t>(expectation.min_receipt_count, kLastReceiptCount))) {
    return fmt::format("it shows {} receipts after {} were acknowledged", row_count,
                       expectation.min_receipt_count);
  }
  int newer_count = 0;
  for (int row = 0; row < row_count; ++row) {
    const auto receipt_id = static_cast<uint64_t>(rows.get_integer(row, 0));
    if (receipt_id > expectation.receipt_id) ++newer_count;
    if (receipt_id != expectation.receipt_id) continue;
    if (has_generated_contents(seed, rows, row, 0)) return std::nullopt;
    return fmt::format("receipt {} has wrong contents", receipt_id);
  }
  if (newer_count == kLastReceiptCount) return std::nullopt;
  return fmt::format("acknowledged receipt {} is missing", expectation.receipt_id);
}

}  // namespace

bool has_generated_contents(uint64_t seed, const SqlResult& rows, int row, int id_column) {
  thread_local Receipt expected;
  generate_receipt(seed, rows.get_integer(row, id_column), expected);
  return rows.get_text(row, id_column + 1) == expected.spent_on &&
         rows.get_text(row, id_column + 2) == expected.merchant &&
         rows.get_text(row, id_column + 3) == expected.category &&
         rows.get_integer(row, id_column + 4) == expected.amount_cents &&
         rows.get_text(row, id_column + 5) == expected.note;
}

std::optional<std::string> check_read(uint64_t seed, ReadQuery query, const ReadExpectation& expectation,
                                      const SqlResult& rows) {
  if (query == ReadQuery::kAccount) return check_account(expectation, rows);
  if (query == ReadQuery::kSummary) return check_summary(rows);
  return check_last_receipts(seed, expectation, rows);
}

}  // namespace quorate::bench
