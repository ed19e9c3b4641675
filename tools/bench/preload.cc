#include "tools/bench/preload.h"

#include <absl/random/random.h>

#include <algorithm>
#include <map>
#include <set>

#include "tools/bench/parallel.h"
#include "tools/bench/receipt.h"
#include "tools/bench/sql_client.h"
#include "tools/bench/traffic.h"

namespace quorate::bench {
namespace {

constexpr uint32_t kBusyUserCount = 10;
constexpr size_t kReceiptsPerCopy = 2000;  // It fits the transaction limit of the smallest memory_limit.
constexpr size_t kThreadCount = 8;

// Copies users with their accounts and summaries. Not thread-safe.
class UserCopier {
 public:
  UserCopier(const Topology& topology, uint64_t seed)
      : client_(topology, topology.get_writable_nodes()),
        seed_(seed),
        has_request_ids_(topology.engine == Engine::kQuorate) {}

  // The writes from `first_index` to `end_index` cover whole users.
  void copy_users(const History& history, size_t first_index, size_t end_index) {
    using Totals = std::pair<int64_t, int64_t>;
    std::map<std::string, Totals> accounts;  // By the text of the key columns.
    std::map<std::string, Totals> summaries;
    Receipt receipt;
    for (size_t index = first_index; index < end_index; ++index) {
      const std::string user = std::to_string(history.writes[index].user_id);
      generate_receipt(seed_, history.get_receipt_id(index), receipt);
      fmt::format_to(std::back_inserter(lines_), "{}\t{}\t{}\t{}\t{}\t{}\t{}\n", user,
                     history.get_receipt_id(index), receipt.spent_on, receipt.merchant, receipt.category,
                     receipt.amount_cents, receipt.note);
      for (Totals* totals : {&accounts[user], &summaries[user + '\t' + receipt.category]}) {
        *totals = {totals->first + 1, totals->second + receipt.amount_cents};
      }
      if ((end_index - 1 - index) % kReceiptsPerCopy == 0) {
        copy_lines("receipts (user_id, receipt_id, spent_on, merchant, category, amount_cents, note)");
      }
    }
    for (const auto& [table, rows] :
         {std::pair("accounts", &accounts), std::pair("summary_cache", &summaries)}) {
      for (const auto& [key, totals] : *rows)
        lines_ += fmt::format("{}\t{}\t{}\n", key, totals.first, totals.second);
      copy_lines(table);
    }
  }

 private:
  // The client repeats a statement whose outcome is unknown, so it needs a request ID.
  void copy_lines(std::string_view target) {
    std::string statement = fmt::format("COPY {} FROM STDIN", target);
    if (has_request_ids_) {
      statement += fmt::format(" WITH (request_id '{}')", generate_request_id(nonce_, ++copy_count_).data());
    }
    client_.execute(statement, lines_);
    lines_.clear();
  }

  SqlClient client_;
  const uint64_t seed_;
  const bool has_request_ids_;
  const uint64_t nonce_ = absl::Uniform<uint64_t>(absl::BitGen());
  uint64_t copy_count_ = 0;
  std::string lines_;
};

}  // namespace

std::vector<uint32_t> list_busy_users(uint32_t user_count) {
  std::set<uint32_t> busy_users;
  for (uint32_t rank = 1; rank <= kBusyUserCount; ++rank)
    busy_users.insert(get_user_by_rank(rank, user_count));
  return {busy_users.begin(), busy_users.end()};
}

History preload_users(const Topology& topology, uint64_t seed, uint32_t user_count) {
  const std::vector<uint32_t> busy_users = list_busy_users(user_count);
  History history;
  std::vector<size_t> boundaries = {0};
  for (uint32_t user_id = 1; user_id <= user_count; ++user_id) {
    history.writes.insert(
        history.writes.end(),
        std::ranges::binary_search(busy_users, user_id) ? kReceiptsPerBusyUser : kPreloadedReceiptsPerUser,
        {.user_id = user_id, .is_committed = true});
    if (user_id == user_count || history.writes.size() - boundaries.back() >= 2 * kReceiptsPerCopy) {
      boundaries.push_back(history.writes.size());
    }
  }
  // Each thread has a range of keys to itself, so that their transactions seldom conflict.
  const size_t group_count = boundaries.size() - 1;
  run_in_parallel(kThreadCount, [&](size_t thread_index) {
    UserCopier copier(topology, seed);
    const size_t end_index = group_count * (thread_index + 1) / kThreadCount;
    for (size_t index = group_count * thread_index / kThreadCount; index < end_index; ++index) {
      copier.copy_users(history, boundaries[index], boundaries[index + 1]);
    }
  });
  return history;
}

}  // namespace quorate::bench
