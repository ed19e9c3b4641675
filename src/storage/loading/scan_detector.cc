#include "storage/loading/scan_detector.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "storage/pages/page_links.h"

namespace quorate::storage {
namespace {

// A split reads a page and both of its neighbors, which is no scan.
constexpr size_t kMinScanMissCount = 3;
constexpr size_t kFirstWindowPageCount = 4;
constexpr size_t kMaxAwaitedPageCount = 16;
// A scan may pass this many cached pages between two of its first misses.
constexpr int kMaxGapPageCount = 4;
// Between two of its later misses.
constexpr size_t kMaxSearchedLeafCount = 4 * ScanDetector::kMaxWindowPageCount;

// Empty unless `number` is a cached interior page.
std::vector<PageNumber> list_children(PageNumber number, const ScanDetector::CachedPages& pages) {
  std::vector<PageNumber> children;
  pages.visit_page(number, [&](const PageBytes& page, ContentId) {
    children.resize(count_child_pages(page));
    for (size_t index = 0; PageNumber & child : children) child = get_child_page(page, index++);
  });
  return children;
}

}  // namespace

// Visits the pages of a tree in the order of a scan, from its last miss on, and each parent before its
// children. It skips the children of a parent that is not cached.
class ScanDetector::Walk {
 public:
  // Gets a page and its level. Returns whether the walk goes on.
  using Visitor = absl::FunctionRef<bool(PageNumber, size_t)>;

  Walk(const Scan& scan, const CachedPages& pages) : scan_(scan), pages_(pages), path_(scan.path) {}

  void visit_pages(Visitor visitor) {
    for (size_t level = path_.lowest_level; level < path_.level_count; ++level) {
      if (level != scan_.path.lowest_level) path_.levels[level].child_index += scan_.direction;
      if (!visit_children(level, list_children(path_.levels[level].parent, pages_), visitor)) return;
    }
  }

  // These describe the page that is being visited, or at which the visitor has ended the walk.
  const Path& get_path() const { return path_; }
  size_t get_passed_leaf_count() const { return passed_leaf_count_; }  // Estimates those that it has skipped.

 private:
  size_t estimate_leaf_count(size_t level) const {
    return level == 0 ? 1
                      : std::min(scan_.fanout * estimate_leaf_count(level - 1), kMaxSearchedLeafCount + 1);
  }

  bool visit_children(size_t level, const std::vector<PageNumber>& children, Visitor visitor) {
    for (int& index = path_.levels[level].child_index; index >= 0 && index < std::ssize(children);
         index += scan_.direction) {
      path_.lowest_level = level;
      if (!visitor(children[index], level)) return false;
      const std::vector<PageNumber> grandchildren =
          level == 0 ? std::vector<PageNumber>() : list_children(children[index], pages_);
      if (grandchildren.empty()) {
        passed_leaf_count_ += estimate_leaf_count(level);
        continue;
      }
      path_.levels[level - 1] = {children[index],
                                 scan_.direction < 0 ? static_cast<int>(grandchildren.size()) - 1 : 0};
      if (!visit_children(level - 1, grandchildren, visitor)) return false;
    }
    return true;
  }

  const Scan& scan_;
  const CachedPages& pages_;
  Path path_;
  size_t passed_leaf_count_ = 0;
};

ScanDetector::ReadAhead ScanDetector::handle_miss(PageNumber number, const CachedPages& pages,
                                                  size_t max_window_page_count) {
  const auto advanced =
      std::ranges::find_if(scans_, [&](Scan& scan) { return try_advance_scan(scan, number, pages); });
  Scan* const scan = advanced != scans_.end() ? &*advanced : detect_scan(number, pages);
  if (scan == nullptr) return {};
  scan->used_at = read_count_;
  return list_next_pages(
      *scan, pages,
      std::min({scan->leaf_count + kFirstWindowPageCount, max_window_page_count, kMaxWindowPageCount}));
}

// A scan reads every leaf. Searches for ascending keys that skip most leaves do not continue it.
bool ScanDetector::try_advance_scan(Scan& scan, PageNumber number, const CachedPages& pages) const {
  if (scan.miss_count < kMinScanMissCount) return false;
  const size_t max_leaf_count =
      std::min<size_t>(read_count_ - scan.used_at + kMaxGapPageCount, kMaxSearchedLeafCount);
  bool is_found = false;
  Walk walk(scan, pages);
  walk.visit_pages([&](PageNumber other, size_t /*level*/) {
    if (walk.get_passed_leaf_count() > max_leaf_count) return false;
    is_found = other == number;
    return !is_found;
  });
  if (!is_found) return false;
  scan.leaf_count += walk.get_passed_leaf_count();
  scan.path = walk.get_path();
  return true;
}

ScanDetector::Scan* ScanDetector::detect_scan(PageNumber number, const CachedPages& pages) {
  size_t child_count = 0;
  const auto find_parent = [&](PageNumber child) -> std::optional<Level> {
    for (size_t age = 1; age <= recent_pages_.size() + scans_.size(); ++age) {
      const PageNumber candidate = age <= recent_pages_.size()
                                       ? recent_pages_[(read_count_ - age) % recent_pages_.size()]
                                       : scans_[age - recent_pages_.size() - 1].path.levels[0].parent;
      const std::vector<PageNumber> children = list_children(candidate, pages);
      child_count = children.size();
      if (const auto found = std::ranges::find(children, child); found != children.end())
        return Level{candidate, static_cast<int>(found - children.begin())};
    }
    return std::nullopt;
  };
  const std::optional<Level> level = find_parent(number);
  if (!level) return nullptr;
  const auto has_same_parent = [&](const Scan& scan) { return scan.path.levels[0].parent == level->parent; };
  // Without the same parent, it replaces the scan that has been unused for longest, but rather a short one.
  Scan& scan = *std::ranges::min_element(scans_, {}, [&](const Scan& other) {
    return has_same_parent(other)
               ? 0
               : 1 + other.used_at + std::min(other.leaf_count, kMaxWindowPageCount) * kMaxAwaitedPageCount;
  });
  const int distance = level->child_index - scan.path.levels[0].child_index;
  if (has_same_parent(scan) && distance != 0 && std::abs(distance) <= kMaxGapPageCount &&
      distance * scan.direction >= 0) {
    scan.direction = distance > 0 ? 1 : -1;
  } else {
    scan = {};
  }
  scan.path = {.levels = {*level}, .level_count = 1};
  scan.fanout = child_count;
  scan.used_at = read_count_;
  if (++scan.miss_count < kMinScanMissCount) return nullptr;
  for (Path& path = scan.path; path.level_count < path.levels.size(); ++path.level_count) {
    const std::optional<Level> ancestor = find_parent(path.levels[path.level_count - 1].parent);
    if (!ancestor) break;
    path.levels[path.level_count] = *ancestor;
  }
  return &scan;
}

// Interior pages are requested twice as far ahead, so that a later call knows their children.
ScanDetector::ReadAhead ScanDetector::list_next_pages(Scan& scan, const CachedPages& pages,
                                                      size_t window_page_count) {
  absl::flat_hash_set<PageNumber> pending_pages;
  for (size_t age = 1; age <= std::min(scan.requested_count, 2 * window_page_count); ++age)
    pending_pages.insert(requested_pages_[(requested_count_ - age) % requested_pages_.size()]);
  ReadAhead read_ahead;
  Walk walk(scan, pages);
  walk.visit_pages([&](PageNumber number, size_t level) {
    const size_t distance = walk.get_passed_leaf_count();
    if (distance >= 2 * window_page_count) return false;
    if ((level == 0 && distance >= window_page_count) || pages.has_page(number)) return true;
    const bool is_awaited = distance < kMaxAwaitedPageCount;
    if (is_awaited) read_ahead.awaited_pages.push_back(number);
    if (pending_pages.contains(number)) return true;
    if (!is_awaited) read_ahead.later_pages.push_back(number);
    const PageNumber passed =
        std::exchange(requested_pages_[requested_count_++ % requested_pages_.size()], number);
    if (++scan.requested_count > requested_pages_.size() &&
        std::ranges::count(scan.path.levels, passed, &Level::parent) == 0)
      read_ahead.passed_pages.push_back(passed);
    return true;
  });
  return read_ahead;
}

}  // namespace quorate::storage
