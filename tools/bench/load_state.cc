#include "tools/bench/load_state.h"

#include <algorithm>

namespace quorate::bench {
namespace {

// Pairs of a 24-bit and a 40-bit number share one atomic word.
constexpr int kLowBitCount = 40;
constexpr uint64_t kLowMask = (uint64_t{1} << kLowBitCount) - 1;

}  // namespace

void Counters::accumulate(const Counters& other, int sign) {
  for (const auto member :
       {&Counters::acknowledged_count, &Counters::low_priority_acknowledged_count, &Counters::late_count,
        &Counters::duplicate_count, &Counters::read_count, &Counters::busy_count, &Counters::conflict_count,
        &Counters::unavailable_count, &Counters::unknown_count, &Counters::timeout_count}) {
    this->*member += sign * other.*member;
  }
}

void AcknowledgedWrites::add_write(size_t thread_index, uint32_t user_id, uint64_t receipt_id,
                                   uint64_t commit_index) {
  uint64_t current = users_[user_id];
  while (!users_[user_id].compare_exchange_weak(current, ((current >> kLowBitCount) + 1) << kLowBitCount |
                                                             std::max(current & kLowMask, commit_index))) {
  }
  latest_[thread_index].user_and_receipt_id.store(uint64_t{user_id} << kLowBitCount | receipt_id,
                                                  std::memory_order_release);
}

std::optional<ReadExpectation> AcknowledgedWrites::get_latest_expectation(size_t thread_index) const {
  const uint64_t latest = latest_[thread_index].user_and_receipt_id;
  if (latest == 0) return std::nullopt;
  ReadExpectation expectation = get_account_expectation(static_cast<uint32_t>(latest >> kLowBitCount));
  expectation.receipt_id = latest & kLowMask;
  return expectation;
}

std::vector<ReadExpectation> AcknowledgedWrites::list_account_expectations() const {
  std::vector<ReadExpectation> expectations;
  for (uint32_t user_id = 0; user_id < users_.size(); ++user_id) {
    if (users_[user_id] != 0) expectations.push_back(get_account_expectation(user_id));
  }
  return expectations;
}

ReadExpectation AcknowledgedWrites::get_account_expectation(uint32_t user_id) const {
  const uint64_t user = users_[user_id];
  return {.user_id = user_id,
          .min_receipt_count = static_cast<uint32_t>(user >> kLowBitCount),
          .commit_index = user & kLowMask};
}

}  // namespace quorate::bench
