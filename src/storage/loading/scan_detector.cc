#include "storage/loading/scan_detector.h"

#include <algorithm>

#include "storage/pages/page_links.h"

namespace quorate::storage {
namespace {

// A split reads a page and both of its neighbors, which is no scan.
constexpr size_t kMinScanMissCount = 3;
constexpr size_t kFirstWindowPageCount = 4;
// A scan may pass this many cached pages between two misses.
constexpr int kMaxGapPageCount = 4;
constexpr size_t kMaxRetainedPageCount = 1024;

}  // namespace

ScanDetector::ReadAhead ScanDetector::handle_miss(PageNumber number, CachedPageSource visit_cached_page) {
  std::vector<PageNumber> children;
  const auto is_parent = [&](PageNumber candidate) {
    children.clear();
    visit_cached_page(candidate, [&](const PageBytes& page, ContentId) {
      for (size_t index = 0; index < count_child_pages(page); ++index)
        children.push_back(get_child_page(page, index));
    });
    return std::ranges::count(children, number) != 0;
  };
  PageNumber parent = 0;
  for (size_t age = 1; parent == 0 && age <= recent_pages_.size() + scans_.size(); ++age) {
    const PageNumber candidate = age <= recent_pages_.size()
                                     ? recent_pages_[(read_count_ - age) % recent_pages_.size()]
                                     : scans_[age - recent_pages_.size() - 1].parent;
    if (is_parent(candidate)) parent = candidate;
  }
  if (parent == 0) return {};

  const auto child_count = static_cast<int>(children.size());
  Scan& scan = continue_scan(parent, static_cast<int>(std::ranges::find(children, number) - children.begin()),
                             child_count);
  ReadAhead read_ahead;
  if (scan.miss_count >= kMinScanMissCount) {
    if (scan.page_count > kMaxRetainedPageCount)
      read_ahead.passed_pages.assign(scan.window.begin(), scan.window.begin() + scan.window_page_count);
    const size_t max_count =
        std::clamp(scan.page_count + kFirstWindowPageCount, size_t{1}, kMaxWindowPageCount);
    std::vector<PageNumber>& pages = read_ahead.upcoming_pages;
    for (int index = scan.child_index; index >= 0 && index < child_count && pages.size() < max_count;
         index += scan.direction) {
      scan.child_index = index;
      if (!visit_cached_page(children[index], [](const PageBytes&, ContentId) {}))
        pages.push_back(children[index]);
    }
    std::ranges::copy(pages, scan.window.begin());
    scan.window_page_count = pages.size();
    scan.page_count += pages.size();
  }
  scan.is_at_end = scan.child_index == (scan.direction < 0 ? 0 : child_count - 1);
  return read_ahead;
}

ScanDetector::Scan& ScanDetector::continue_scan(PageNumber parent, int child_index, int child_count) {
  const auto is_continued = [&](const Scan& scan) {
    if (scan.parent != parent) {  // It may have gone on to the next parent.
      return scan.is_at_end && scan.page_count != 0 &&
             child_index == (scan.direction < 0 ? child_count - 1 : 0);
    }
    const int distance = child_index - scan.child_index;
    return distance != 0 && std::abs(distance) <= kMaxGapPageCount && distance * scan.direction >= 0;
  };
  // Several levels of one tree may be at their ends. The lowest has read the most pages.
  Scan* found = nullptr;
  for (Scan& scan : scans_) {
    if (is_continued(scan) && (found == nullptr || scan.page_count > found->page_count)) found = &scan;
  }
  if (found == nullptr) {
    found = &*std::ranges::min_element(scans_, {}, [&](const Scan& scan) {
      return scan.parent == parent ? 0 : 1 + scan.used_at + scan.window_page_count * kMaxWindowPageCount;
    });
    *found = {};
  } else if (found->parent == parent) {
    found->direction = child_index > found->child_index ? 1 : -1;
  }
  found->parent = parent;
  found->child_index = child_index;
  found->used_at = read_count_;
  ++found->miss_count;
  return *found;
}

}  // namespace quorate::storage
