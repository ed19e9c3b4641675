#include "tools/bench/computed/ledger_rows.h"

#include <algorithm>

#include "tools/bench/preload.h"
#include "tools/bench/random.h"

namespace quorate::bench {
namespace {

constexpr uint32_t kMaxAmountCents = 50'000;
// The means of generate_receipt.
constexpr size_t kNoteBytes = 200;
constexpr size_t kMerchantBytes = 15;
constexpr size_t kTextBytes = 4096;

// A receipt's ID has its position and its user's *variant*. From the first variant on, it takes as many bytes
// in a record as a live one.
constexpr uint64_t kPositionCount = 1 << 16;
constexpr uint32_t kBusyVariant = 256;
constexpr uint32_t kVariantCount = 4096;  // They follow kBusyVariant.
static_assert(kReceiptsPerBusyUser <= kPositionCount &&
              (kBusyVariant + kVariantCount + 1) * kPositionCount * kReceiptIdStride < kFirstLiveReceiptId);

uint32_t get_variant(const ComputedUser& user) {
  return kBusyVariant + (user.receipt_count == kReceiptsPerBusyUser ? 0 : 1 + user.user_id % kVariantCount);
}

uint32_t get_amount_step(uint32_t variant) {
  constexpr auto compute_step = [](uint32_t count) { return kMaxAmountCents / (count / kCategoryCount + 1); };
  return variant == kBusyVariant ? compute_step(kReceiptsPerBusyUser)
                                 : compute_step(kPreloadedReceiptsPerUser);
}

int64_t compute_amount(uint32_t variant, uint64_t rank) {
  const uint32_t step = get_amount_step(variant);
  return static_cast<int64_t>(2 + rank * step + variant % step);
}

std::string_view get_text(uint64_t key, size_t byte_count) {
  static const std::string kText = [] {
    Random random(0, 0);
    std::string letters;
    for (size_t index = 0; index < kTextBytes + kNoteBytes; ++index)
      letters += index % 6 == 5 ? ' ' : static_cast<char>('a' + random.draw_below(26));
    return letters;
  }();
  return {kText.data() + key % kTextBytes, byte_count};
}

}  // namespace

ReceiptView compute_receipt(uint64_t receipt_id) {
  const uint64_t position = receipt_id / kReceiptIdStride % kPositionCount;
  const auto variant = static_cast<uint32_t>(receipt_id / kReceiptIdStride / kPositionCount);
  const uint64_t bits = Random(0, receipt_id).draw_bits();
  return {"2026-01-15", get_text(bits >> 32, kMerchantBytes), kCategories[position % kCategoryCount],
          compute_amount(variant, position / kCategoryCount), get_text(bits, kNoteBytes)};
}

uint64_t ComputedUser::get_receipt_id(uint32_t position) const {
  return (get_variant(*this) * kPositionCount + position) * kReceiptIdStride + 1;
}

uint32_t ComputedUser::count_receipts(uint32_t category) const {
  return (receipt_count + kCategoryCount - 1 - category) / kCategoryCount;
}

int64_t ComputedUser::get_amount(uint32_t rank) const {
  return compute_amount(get_variant(*this), rank);
}

int64_t ComputedUser::sum_amounts(uint32_t category) const {
  const int64_t count = count_receipts(category);
  return count * get_amount(0) + count * (count - 1) / 2 * get_amount_step(get_variant(*this));
}

LedgerRows::LedgerRows(uint32_t user_count)
    : user_count_(user_count), busy_user_ids_(list_busy_users(user_count)) {}

ComputedUser LedgerRows::get_user(uint32_t user_id) const {
  const auto busy = std::ranges::lower_bound(busy_user_ids_, user_id);
  const bool is_busy = busy != busy_user_ids_.end() && *busy == user_id;
  return {user_id, is_busy ? kReceiptsPerBusyUser : kPreloadedReceiptsPerUser,
          uint64_t{user_id - 1} * kPreloadedReceiptsPerUser +
              (busy - busy_user_ids_.begin()) * uint64_t{kReceiptsPerBusyUser - kPreloadedReceiptsPerUser}};
}

ComputedUser LedgerRows::find_user(uint64_t row_index) const {
  uint64_t extra_count = 0;  // The rows of the earlier busy users, beyond the usual number.
  for (const uint32_t user_id : busy_user_ids_) {
    const uint64_t first_row_index = uint64_t{user_id - 1} * kPreloadedReceiptsPerUser + extra_count;
    if (row_index < first_row_index) break;
    if (row_index < first_row_index + kReceiptsPerBusyUser)
      return {user_id, kReceiptsPerBusyUser, first_row_index};
    extra_count += kReceiptsPerBusyUser - kPreloadedReceiptsPerUser;
  }
  const uint64_t user_index = (row_index - extra_count) / kPreloadedReceiptsPerUser;
  return {static_cast<uint32_t>(user_index + 1), kPreloadedReceiptsPerUser,
          user_index * kPreloadedReceiptsPerUser + extra_count};
}

}  // namespace quorate::bench
