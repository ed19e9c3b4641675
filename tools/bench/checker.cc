#include "tools/bench/checker.h"

#include <absl/container/flat_hash_map.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "tools/bench/random.h"
#include "tools/bench/read_check.h"

namespace quorate::bench {
namespace {

// A page also holds the receipts of other clients, which may include all of a preload.
constexpr size_t kOtherClientFactor = 16;

struct Totals {
  int64_t receipt_count = 0;
  int64_t total_cents = 0;

  bool operator==(const Totals&) const = default;
};
// By user and category.
using TotalsByKey = absl::flat_hash_map<std::pair<int64_t, std::string_view>, Totals>;

// `rows` has a user ID, a category, a receipt count and a total.
void compare_totals(std::string_view table, TotalsByKey expected, const SqlResult& rows,
                    Checker::ReportFunction report) {
  const auto report_mismatch = [&](const TotalsByKey::key_type& key, Totals stored, Totals sums) {
    report(fmt::format("{} of user {} {} has {} receipts and {} cents, but the receipts sum to {} and {}",
                       table, key.first, key.second, stored.receipt_count, stored.total_cents,
                       sums.receipt_count, sums.total_cents));
  };
  for (int row = 0; row < rows.get_row_count(); ++row) {
    const TotalsByKey::key_type key(rows.get_integer(row, 0), rows.get_text(row, 1));
    const Totals stored{rows.get_integer(row, 2), rows.get_integer(row, 3)};
    const auto sums = expected.extract(key);
    if (!sums || sums.mapped() != stored) report_mismatch(key, stored, sums ? sums.mapped() : Totals{});
  }
  for (const auto& [key, sums] : expected) report_mismatch(key, {}, sums);
}

}  // namespace

Checker::Checker(uint64_t seed, const std::deque<History>& histories, Options options)
    : seed_(seed),
      has_other_clients_(options.has_other_clients),
      page_size_(has_other_clients_ ? options.page_size / kOtherClientFactor + 1 : options.page_size) {
  for (const History& history : histories) {
    first_receipt_ids_.push_back(history.first_receipt_id);
    size_t write_index = 0;
    for (const WriteRecord& write : history.writes) {
      const Presence unconfirmed =
          write.unrefused_attempt_count > 0 ? Presence::kOptional : Presence::kForbidden;
      receipts_.push_back({history.get_receipt_id(write_index++), write.user_id,
                           write.is_committed ? Presence::kRequired : unconfirmed});
    }
  }
  std::ranges::sort(receipts_, {}, &ExpectedReceipt::get_key);
  if (options.generated_user_count == 0) {
    split_all_users();
  } else {
    generated_rows_.emplace(options.generated_user_count);
    split_written_users(options.sample_interval);
  }
  verdicts_.resize(ranges_.size());
}

void Checker::split_all_users() {
  int64_t first_user_id = -INT64_MAX;
  size_t first_index = 0;
  for (size_t index = 0; index < receipts_.size(); ++index) {
    if (index - first_index < page_size_ || receipts_[index].user_id == receipts_[index - 1].user_id)
      continue;
    ranges_.push_back(
        {first_user_id, receipts_[index].user_id, {&receipts_[first_index], index - first_index}});
    first_user_id = receipts_[index].user_id;
    first_index = index;
  }
  ranges_.push_back({first_user_id, INT64_MAX, std::span(receipts_).subspan(first_index)});
}

// A user of the sample has a range of its own.
void Checker::split_written_users(uint32_t sample_interval) {
  const auto is_sampled = [&](uint32_t user_id) {
    return Random(seed_, user_id).draw_below(sample_interval) == 0;
  };
  for (size_t index = 0, live_count = receipts_.size(); index < live_count; ++index) {
    const uint32_t user_id = receipts_[index].user_id;
    if ((index > 0 && receipts_[index - 1].user_id == user_id) || !is_sampled(user_id)) continue;
    const ComputedUser user = generated_rows_->get_user(user_id);
    for (uint32_t position = 0; position < user.receipt_count; ++position)
      receipts_.push_back({user.get_receipt_id(position), user_id, Presence::kRequired});
  }
  std::ranges::sort(receipts_, {}, &ExpectedReceipt::get_key);
  for (const ExpectedReceipt& receipt : receipts_) {
    const uint32_t user_id = receipt.user_id;
    if (ranges_.empty() || ranges_.back().user_ids.back() != user_id) {
      if (ranges_.empty() || is_sampled(user_id) || !ranges_.back().omits_preloaded_receipts ||
          ranges_.back().receipts.size() >= page_size_) {
        ranges_.push_back({user_id, 0, {&receipt, size_t{0}}, {}, !is_sampled(user_id)});
      }
      ranges_.back().user_ids.push_back(user_id);
      ranges_.back().end_user_id = int64_t{user_id} + 1;
    }
    ranges_.back().receipts = {ranges_.back().receipts.data(), &receipt + 1};
  }
}

size_t Checker::count_receipts(Presence presence) const {
  return std::ranges::count(receipts_, presence, &ExpectedReceipt::presence);
}

Checker::RangeRows Checker::fetch_range(const Range& range, QueryFunction run_query) const {
  RangeRows rows;
  // "+ 0" makes the planner seek each listed user, instead of scanning all users between the bounds.
  const std::string_view user_column = range.user_ids.empty() ? "user_id" : "user_id + 0";
  const std::string user_condition =
      range.user_ids.empty() ? "" : fmt::format(" AND user_id IN ({})", fmt::join(range.user_ids, ", "));
  const std::string receipt_condition =
      range.omits_preloaded_receipts ? fmt::format(" AND receipt_id >= {}", kFirstLiveReceiptId) : "";
  // A range with a very busy user takes several pages.
  ReceiptKey first_key(range.first_user_id, -INT64_MAX);
  std::span<const ExpectedReceipt> remaining = range.receipts;
  do {
    const bool is_last = remaining.size() < 2 * page_size_;
    const auto page = is_last ? remaining : remaining.first(page_size_);
    remaining = remaining.subspan(page.size());
    const ReceiptKey end_key =
        is_last ? ReceiptKey(range.end_user_id, -INT64_MAX) : remaining.front().get_key();
    rows.pages.emplace_back(
        page,
        run_query(fmt::format(
            "SELECT user_id, receipt_id, spent_on, merchant, category, amount_cents, note FROM receipts "
            "WHERE ({0}, receipt_id) >= ({1}, {2}) AND ({0}, receipt_id) < ({3}, {4}){5}{6} "
            "ORDER BY user_id, receipt_id",
            user_column, first_key.first, first_key.second, end_key.first, end_key.second, user_condition,
            receipt_condition)));
    first_key = end_key;
  } while (!remaining.empty());

  const auto select_totals = [&](std::string_view table, std::string_view category) {
    return run_query(fmt::format(
        "SELECT user_id, {1}, receipt_count, total_cents FROM {2} WHERE {0} >= {3} AND {0} < {4}{5}",
        user_column, category, table, range.first_user_id, range.end_user_id, user_condition));
  };
  rows.accounts = select_totals("accounts", "''");
  rows.summaries = select_totals("summary_cache", "category");
  return rows;
}

uint64_t Checker::check_range(size_t range_index, QueryFunction run_query, ReportFunction report) const {
  const RangeRows rows = fetch_range(ranges_[range_index], run_query);
  uint64_t row_hash = rows.summaries.hash_rows(rows.accounts.hash_rows(0));
  for (const auto& [expected, page] : rows.pages) row_hash = page.hash_rows(row_hash);

  Verdict& verdict = verdicts_[range_index];
  const std::lock_guard lock(verdict.mutex);
  if (verdict.correct_row_hash == row_hash) return verdict.digest;
  verdict.correct_row_hash = row_hash;
  verdict.digest = check_rows(ranges_[range_index], rows, [&](const std::string& violation) {
    verdict.correct_row_hash.reset();
    report(violation);
  });
  return verdict.digest;
}

uint64_t Checker::check_rows(const Range& range, const RangeRows& rows, ReportFunction report) const {
  TotalsByKey accounts;
  TotalsByKey summaries;
  for (const uint32_t user_id : range.omits_preloaded_receipts ? range.user_ids : std::vector<uint32_t>()) {
    const ComputedUser user = generated_rows_->get_user(user_id);
    for (uint32_t category = 0; category < kCategoryCount; ++category) {
      for (Totals* totals : {&accounts[{user_id, ""}], &summaries[{user_id, kCategories[category]}]}) {
        totals->receipt_count += user.count_receipts(category);
        totals->total_cents += user.sum_amounts(category);
      }
    }
  }
  uint64_t digest = 0;
  for (const auto& [expected, page] : rows.pages) {
    check_page(expected, page, report);
    for (int row = 0; row < page.get_row_count(); ++row) {
      const int64_t user_id = page.get_integer(row, 0);
      for (Totals* totals : {&accounts[{user_id, ""}], &summaries[{user_id, page.get_text(row, 4)}]}) {
        ++totals->receipt_count;
        totals->total_cents += page.get_integer(row, 5);
      }
      digest = Random(digest, page.get_integer(row, 1)).draw_bits();
    }
  }
  compare_totals("accounts", std::move(accounts), rows.accounts, report);
  compare_totals("summary_cache", std::move(summaries), rows.summaries, report);
  return digest;
}

void Checker::check_page(std::span<const ExpectedReceipt> expected, const SqlResult& rows,
                         ReportFunction report) const {
  const auto report_receipt = [&](ReceiptKey key, std::string_view problem) {
    report(fmt::format("receipt {} of user {} {}", key.second, key.first, problem));
  };
  auto next = expected.begin();
  const auto skip_until = [&](ReceiptKey key) {
    for (; next != expected.end() && next->get_key() < key; ++next) {
      if (next->presence == Presence::kRequired)
        report_receipt(next->get_key(), "was acknowledged and is missing");
    }
  };
  std::optional<ReceiptKey> previous_key;
  for (int row = 0; row < rows.get_row_count(); ++row) {
    const ReceiptKey key(rows.get_integer(row, 0), rows.get_integer(row, 1));
    skip_until(key);
    if (std::exchange(previous_key, key) == key) {
      report_receipt(key, "is duplicated");
    } else if (next == expected.end() || next->get_key() != key) {
      if (!is_from_other_client(key.second)) report_receipt(key, "was never sent");
    } else if (next++->presence == Presence::kForbidden) {
      report_receipt(key, "was refused and is present");
    } else if (!has_generated_contents(seed_, rows, row, 1)) {
      report_receipt(key, "has wrong contents");
    }
  }
  skip_until({INT64_MAX, INT64_MAX});
}

bool Checker::is_from_other_client(int64_t receipt_id) const {
  const auto id = static_cast<uint64_t>(receipt_id);
  const uint64_t first_receipt_id = (id & kFirstLiveReceiptId) + id % kReceiptIdStride;
  return has_other_clients_ && std::ranges::count(first_receipt_ids_, first_receipt_id) == 0;
}

}  // namespace quorate::bench
