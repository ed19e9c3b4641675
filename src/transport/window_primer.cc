#include "transport/window_primer.h"

#include <algorithm>

namespace quorate::transport {
namespace {

constexpr size_t kMaxWindowBytes = 2 * kMiB;
// Doubling up to a window takes twice its size. The rest allows for rounds that gain less.
constexpr size_t kMaxSentWindowCount = 4;

}  // namespace

size_t WindowPrimer::take_padding_bytes(const TcpSample& sample, size_t bytes_per_second) {
  const size_t target_bytes =
      std::min<size_t>(sample.min_round_trip * bytes_per_second / std::chrono::seconds(1), kMaxWindowBytes);
  has_given_up_ |=
      sent_bytes_ > 0 && (sample.has_queue() || sent_bytes_ > kMaxSentWindowCount * target_bytes);
  if (has_given_up_ || !sample.is_idle || sample.window_bytes >= target_bytes) return 0;
  sent_bytes_ += sample.window_bytes;
  return sample.window_bytes;
}

}  // namespace quorate::transport
