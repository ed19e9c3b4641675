#include "transport/window_primer.h"

#include <gtest/gtest.h>

namespace quorate::transport {
namespace {

using std::chrono::milliseconds;

constexpr size_t kBytesPerSecond = 25'000'000;

TcpSample make_sample(size_t window_bytes, Duration round_trip = milliseconds(40)) {
  return {.round_trip = round_trip, .min_round_trip = milliseconds(40), .window_bytes = window_bytes};
}

TEST(WindowPrimerTest, FillsTheWindowOfAnIdleConnectionUntilItFitsTheRate) {
  WindowPrimer primer;
  TcpSample busy = make_sample(14'000);
  busy.is_idle = false;
  EXPECT_EQ(primer.take_padding_bytes(busy, kBytesPerSecond), 0);
  EXPECT_EQ(primer.take_padding_bytes(make_sample(14'000), kBytesPerSecond), 14'000);
  EXPECT_EQ(primer.take_padding_bytes(make_sample(1'000'000), kBytesPerSecond), 0);
}

TEST(WindowPrimerTest, GivesUpAtAQueue) {
  WindowPrimer primer;
  EXPECT_GT(primer.take_padding_bytes(make_sample(14'000), kBytesPerSecond), 0);
  EXPECT_EQ(primer.take_padding_bytes(make_sample(28'000, milliseconds(60)), kBytesPerSecond), 0);
  EXPECT_EQ(primer.take_padding_bytes(make_sample(28'000), kBytesPerSecond), 0);
}

TEST(WindowPrimerTest, SendsABoundedAmountIfTheWindowDoesNotGrow) {
  WindowPrimer primer;
  size_t sent_bytes = 0;
  for (int round = 0; round < 1000; ++round)
    sent_bytes += primer.take_padding_bytes(make_sample(100'000), kBytesPerSecond);
  EXPECT_EQ(sent_bytes, 4'100'000);
}

}  // namespace
}  // namespace quorate::transport
