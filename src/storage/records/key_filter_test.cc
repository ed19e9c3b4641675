#include "storage/records/key_filter.h"

#include <gtest/gtest.h>

#include <future>

namespace quorate::storage {
namespace {

constexpr int kKeyCount = 1000;

int64_t count_passing_keys(const KeyFilter& filter, const std::string& prefix) {
  int64_t key_count = 0;
  for (int number = 0; number < kKeyCount; ++number)
    key_count += filter.may_contain_key(prefix + std::to_string(number)) ? 1 : 0;
  return key_count;
}

TEST(KeyFilterTest, PassesScannedKeysAndThoseAddedDuringTheScan) {
  std::promise<void> scan_started;
  std::promise<void> keys_added;
  KeyFilter filter(/*byte_count=*/4 * kKeyCount);
  filter.start_build(kKeyCount, [&](auto visit_key) {
    scan_started.set_value();
    keys_added.get_future().wait();
    for (int number = 0; number < kKeyCount; ++number) visit_key("scanned" + std::to_string(number));
  });
  scan_started.get_future().wait();
  for (int number = 0; number < kKeyCount; ++number)
    filter.add_keys({"added" + std::to_string(number)}).unlock();
  EXPECT_EQ(count_passing_keys(filter, "scanned"), kKeyCount);
  keys_added.set_value();

  while (count_passing_keys(filter, "absent") == kKeyCount) std::this_thread::yield();
  EXPECT_LT(count_passing_keys(filter, "absent"), kKeyCount / 50);
  EXPECT_EQ(count_passing_keys(filter, "scanned"), kKeyCount);
  EXPECT_EQ(count_passing_keys(filter, "added"), kKeyCount);
}

TEST(KeyFilterTest, DoesNotScanAStoreThatWouldSaturateIt) {
  KeyFilter filter(/*byte_count=*/8);
  filter.start_build(kKeyCount, [](auto) { ADD_FAILURE() << "scanned"; });
  EXPECT_EQ(count_passing_keys(filter, "absent"), kKeyCount);
}

}  // namespace
}  // namespace quorate::storage
