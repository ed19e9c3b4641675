#include "storage/loading/scan_detector.h"

#include <gtest/gtest.h>

#include <boost/endian/conversion.hpp>
#include <map>
#include <set>

namespace quorate::storage {
namespace {

// Scans a complete tree over a cache into which every requested page loads at once.
class SimulatedScan {
 public:
  SimulatedScan(size_t fanout, int height, bool is_reversed) : is_reversed_(is_reversed) {
    scan_page(add_tree(fanout, height));
  }

  size_t page_count = 0;
  size_t miss_count = 0;
  size_t load_count = 0;
  size_t max_cached_count = 0;

 private:
  PageNumber add_tree(size_t fanout, int height) {
    const auto number = static_cast<PageNumber>(++page_count + 1);
    for (size_t index = 0; height > 1 && index < fanout; ++index) {
      const PageNumber child = add_tree(fanout, height - 1);
      children_[number].push_back(child);
    }
    return number;
  }

  bool visit_cached_page(PageNumber number, PageVisitor visitor) {
    if (!cached_pages_.contains(number)) return false;
    PageBytes page{};
    auto* bytes = reinterpret_cast<uint8_t*>(page.data());
    if (const std::vector<PageNumber>& children = children_[number]; !children.empty()) {
      bytes[0] = 5;
      boost::endian::store_big_u16(bytes + 3, children.size() - 1);
      boost::endian::store_big_u32(bytes + 8, children.back());
      for (size_t index = 0; index + 1 < children.size(); ++index) {
        boost::endian::store_big_u16(bytes + 12 + 2 * index, 1000 + 4 * index);
        boost::endian::store_big_u32(bytes + 1000 + 4 * index, children[index]);
      }
    }
    visitor(page, 0);
    return true;
  }

  void handle_miss(PageNumber number) {
    ++miss_count;
    const auto visit_page = [&](PageNumber other, PageVisitor visitor) {
      return visit_cached_page(other, visitor);
    };
    const auto has_page = [&](PageNumber other) { return cached_pages_.contains(other); };
    const auto [awaited_pages, later_pages, passed_pages] =
        detector_.handle_miss(number, {visit_page, has_page}, SIZE_MAX);
    for (const PageNumber passed : passed_pages) cached_pages_.erase(passed);
    for (const std::vector<PageNumber>& numbers : {{number}, awaited_pages, later_pages}) {
      for (const PageNumber loaded : numbers) load_count += cached_pages_.insert(loaded).second ? 1 : 0;
    }
    max_cached_count = std::max(max_cached_count, cached_pages_.size());
  }

  void scan_page(PageNumber number) {
    if (!cached_pages_.contains(number)) handle_miss(number);
    detector_.record_read(number);
    std::vector<PageNumber> children = children_[number];
    if (is_reversed_) std::ranges::reverse(children);
    for (const PageNumber child : children) scan_page(child);
  }

  const bool is_reversed_;
  std::map<PageNumber, std::vector<PageNumber>> children_;
  std::set<PageNumber> cached_pages_;
  ScanDetector detector_;
};

// The interior pages of a WITHOUT ROWID table hold whole rows, and so have few children.
TEST(ScanDetectorTest, ScanMissesRarelyAndLoadsEachPageOnce) {
  for (const auto& [fanout, height] : {std::pair(6, 7), {16, 5}, {300, 3}}) {
    for (const bool is_reversed : {false, true}) {
      SCOPED_TRACE(testing::Message() << "fanout " << fanout << ", is_reversed " << is_reversed);
      const SimulatedScan scan(fanout, height, is_reversed);
      EXPECT_LT(scan.miss_count, scan.page_count / 64);
      EXPECT_EQ(scan.load_count, scan.page_count);
      EXPECT_LT(scan.max_cached_count, 5 * ScanDetector::kMaxWindowPageCount);
    }
  }
}

}  // namespace
}  // namespace quorate::storage
