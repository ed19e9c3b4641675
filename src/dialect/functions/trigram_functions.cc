// The similarity of texts, as the extension pg_trgm defines it.
#include <absl/container/flat_hash_set.h>
#include <unicode/uchar.h>

#include "dialect/execution_host.h"
#include "dialect/functions/arguments.h"
#include "dialect/functions/text.h"

namespace quorate::sql {
namespace {

// Each holds three code points.
using Trigrams = absl::flat_hash_set<uint64_t>;

// Those of each word of letters and digits, with two spaces before it and one behind it.
Trigrams list_trigrams(std::string_view original) {
  constexpr int kCodePointBits = 21;
  constexpr uint64_t kMask = (uint64_t{1} << 3 * kCodePointBits) - 1;
  constexpr uint64_t kPadding = uint64_t{' '} << kCodePointBits | ' ';
  const std::string text = convert_to_lower_case(original) + " ";
  Trigrams trigrams;
  uint64_t window = kPadding;
  for (size_t offset = 0; offset < text.size();) {
    const int32_t code_point = read_code_point(text, offset);
    const bool is_in_word =
        code_point >= 0 && (u_isUAlphabetic(code_point) != 0 || u_isdigit(code_point) != 0);
    if (!is_in_word && window == kPadding) continue;
    window = (window << kCodePointBits | (is_in_word ? code_point : ' ')) & kMask;
    if (trigrams.insert(window).second && trigrams.size() % 4096 == 0) {
      ExecutionHost::reserve_growth(trigrams.size() * 2 * sizeof(window));
      ExecutionHost::check_interrupt();
    }
    if (!is_in_word) window = kPadding;
  }
  return trigrams;
}

Value compute_similarity(Arguments arguments) {
  const Trigrams left = list_trigrams(get_text_argument(arguments[0]));
  const Trigrams right = list_trigrams(get_text_argument(arguments[1]));
  if (left.empty() || right.empty()) return 0.0;
  const size_t shared_count =
      std::ranges::count_if(left, [&](uint64_t trigram) { return right.contains(trigram); });
  return double{static_cast<float>(shared_count) /
                static_cast<float>(left.size() + right.size() - shared_count)};
}

constexpr auto kFunctions =
    std::to_array<ScalarFunction>({{"quorate_trigram_similarity", 2, call_strict<compute_similarity>}});

}  // namespace

std::span<const ScalarFunction> get_trigram_functions() {
  return kFunctions;
}

}  // namespace quorate::sql
