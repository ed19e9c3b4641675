// The contents of receipts. They are a function of the seed and the receipt ID, so retries and checks
// regenerate them instead of storing them. All functions are thread-safe.
#pragma once

#include <array>
#include <cstdint>
#include <string>

namespace quorate::bench {

constexpr uint32_t kCategoryCount = 12;
constexpr std::array<std::string_view, kCategoryCount> kCategories = {
    "airfare", "equipment", "fuel",    "groceries", "insurance", "lodging",
    "meals",   "office",    "postage", "software",  "transit",   "utilities"};

struct Receipt {
  std::string spent_on;
  std::string merchant;
  std::string category;
  int64_t amount_cents = 0;
  std::string note;  // 100 to 300 bytes of words and digits.

  bool operator==(const Receipt&) const = default;
};

// Overwrites `receipt`, reusing its buffers.
void generate_receipt(uint64_t seed, uint64_t receipt_id, Receipt& receipt);

// Returns a NUL-terminated version 4 UUID.
std::array<char, 37> generate_request_id(uint64_t nonce, uint64_t receipt_id);

}  // namespace quorate::bench
