// The preloaded ledger as a function of the user count, so that any row can be computed in constant time.
#pragma once

#include <string_view>
#include <vector>

#include "tools/bench/history.h"
#include "tools/bench/receipt.h"

namespace quorate::bench {

struct ReceiptView {
  std::string_view spent_on;
  std::string_view merchant;
  std::string_view category;
  int64_t amount_cents = 0;
  std::string_view note;
};

// Such an ID determines its receipt without a seed. Many users have the same IDs.
inline bool is_computed_receipt(uint64_t receipt_id) {
  return receipt_id < kFirstLiveReceiptId && receipt_id % kReceiptIdStride == 1;
}
ReceiptView compute_receipt(uint64_t receipt_id);

// A user's receipts take the categories in turn. Within a category, their amounts increase.
struct ComputedUser {
  // `position` counts the user's receipts in the order of their IDs.
  uint64_t get_receipt_id(uint32_t position) const;
  uint32_t count_receipts(uint32_t category) const;
  // `rank` is the position among the receipts of one category.
  int64_t get_amount(uint32_t rank) const;
  int64_t sum_amounts(uint32_t category) const;

  uint32_t user_id = 0;
  uint32_t receipt_count = 0;
  uint64_t first_row_index = 0;  // In `receipts`, and in its index.
};

// Immutable, and so thread-safe.
class LedgerRows {
 public:
  explicit LedgerRows(uint32_t user_count);

  uint32_t get_user_count() const { return user_count_; }
  uint64_t get_receipt_count() const { return get_user(user_count_ + 1).first_row_index; }
  ComputedUser get_user(uint32_t user_id) const;
  ComputedUser find_user(uint64_t row_index) const;

 private:
  uint32_t user_count_;
  std::vector<uint32_t> busy_user_ids_;  // Ascending.
};

}  // namespace quorate::bench
