#include "consensus/cluster_id.h"

#include <gtest/gtest.h>

namespace quorate::consensus {
namespace {

constexpr ClusterId kRestoredId = make_restored_id(0x1234'5678'9abc'def1);
constexpr ClusterId kFinalId = make_final_id(kRestoredId, 0xffff'0000'ffff'0000);

TEST(ClusterIdTest, EmptyNodeCanTakeAnyId) {
  EXPECT_TRUE(can_become({}, kRestoredId));
  EXPECT_TRUE(can_become({}, kFinalId));
  EXPECT_NE(make_restored_id(0), ClusterId());
}

TEST(ClusterIdTest, RestoredNodeTakesOnlyAnIdFromItsOwnRestore) {
  EXPECT_TRUE(is_provisional(kRestoredId));
  EXPECT_TRUE(can_become(kRestoredId, kFinalId));
  EXPECT_FALSE(can_become(kRestoredId, {}));
  EXPECT_FALSE(can_become(kRestoredId, make_restored_id(0)));
  EXPECT_FALSE(can_become(kRestoredId, make_final_id({}, 7)));
}

TEST(ClusterIdTest, FinalIdNeverChanges) {
  EXPECT_FALSE(is_provisional(make_final_id(kRestoredId, 0)));
  EXPECT_FALSE(can_become(kFinalId, kRestoredId));
  EXPECT_FALSE(can_become(kFinalId, make_final_id(kRestoredId, 2)));
}

}  // namespace
}  // namespace quorate::consensus
