#include "base/cpu/interrupts.h"

#include <gmock/gmock.h>

#include <sstream>

namespace quorate {
namespace {

using testing::ElementsAre;

std::vector<int> sort_with_text(std::vector<int> cpu_numbers, const std::string& text) {
  std::istringstream stream(text);
  return sort_by_interrupts(std::move(cpu_numbers), stream);
}

TEST(InterruptsTest, OnlyDevicesCount) {
  const std::string text =
      "      CPU0   CPU1   CPU2   CPU12\n"
      " 36:     0      0      0    9000  PCI-MSIX-0000:00:02.0   1-edge   virtio1-req.0\n"
      " 38:    10    200     30       0  PCI-MSIX-0000:00:03.0   1-edge   virtio2-input.0\n"
      "LOC:     1      1  99999       1  Local timer interrupts\n";
  EXPECT_THAT(sort_with_text({0, 1, 2, 12}, text), ElementsAre(12, 0, 1, 2));
  EXPECT_THAT(sort_with_text({0, 1, 2}, text), ElementsAre(0, 1, 2));
}

TEST(InterruptsTest, MissingFileKeepsTheOrder) {
  EXPECT_THAT(sort_with_text({0, 1, 2}, ""), ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace quorate
