#include "storage/loading/cache_warmer.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <numeric>

#include "base/codec.h"
#include "base/error.h"
#include "base/thread.h"
#include "storage/loading/page_loader.h"
#include "storage/pages/page_links.h"

namespace quorate::storage {
namespace {

constexpr uint32_t kHotPagesFormatVersion = 1;
constexpr Duration kMinSaveInterval = std::chrono::seconds(20);
// Listing a large cache keeps a CPU busy for a second, which delays commands.
constexpr int kIntervalPerSaveTime = 300;
// Executions load fewer than this on demand in a fraction of a second.
constexpr size_t kMinChangedPageCount = 4096;
// The list is saved again when this fraction of the cached pages is new.
constexpr size_t kChangedPageDivisor = 4;
// The reads at once, while executions wait for the disk too and while they do not.
constexpr size_t kSharedReadCount = 8;
constexpr size_t kExclusiveReadCount = 256;
constexpr Duration kStopPollInterval = std::chrono::milliseconds(100);

// In the order of their value: the interior pages, and the leaves that were used lately. Each has the
// differences of its ascending page numbers.
using HotPages = std::vector<std::vector<PageNumber>>;

}  // namespace

void save_hot_pages(FileSystem& file_system, const std::filesystem::path& path, PageStore& pages) {
  HotPages groups(2);
  pages.visit_cached_pages([&](PageNumber number, const PageBytes& page, bool is_recently_used) {
    if (count_child_pages(page) != 0) return groups[0].push_back(number);
    if (is_recently_used) groups[1].push_back(number);
  });
  for (std::vector<PageNumber>& numbers : groups) {
    std::ranges::sort(numbers);
    std::adjacent_difference(numbers.begin(), numbers.end(), numbers.begin());
  }
  write_checked_file(file_system, path, kHotPagesFormatVersion, encode(groups));
}

size_t load_hot_pages(FileSystem& file_system, const std::filesystem::path& path, PageStore& pages,
                      absl::FunctionRef<bool()> should_continue) {
  const std::optional<std::string> contents = read_checked_file(file_system, path, kHotPagesFormatVersion);
  if (!contents) return 0;
  PageLoader& loader = pages.get_loader();
  size_t page_count = 0;
  for (std::vector<PageNumber>& numbers : decode<HotPages>(*contents)) {
    std::partial_sum(numbers.begin(), numbers.end(), numbers.begin());
    for (std::span<const PageNumber> rest = numbers; !rest.empty();) {
      // Under a load, few of the listed pages are needed soon, and the hottest come on demand.
      while (loader.is_disk_busy(Clock::now()) && should_continue())
        std::this_thread::sleep_for(kStopPollInterval);
      if (pages.is_cache_nearly_full() || !should_continue()) return page_count;
      const size_t count =
          std::min(rest.size(), loader.is_data_cold(Clock::now()) ? kSharedReadCount : kExclusiveReadCount);
      const auto ticket = loader.start_load(make_list_search(rest.first(count)), LoadPriority::kBackground);
      while (!ticket->wait_for(kStopPollInterval) && should_continue()) continue;
      rest = rest.subspan(count);
      page_count += count;
    }
  }
  return page_count;
}

CacheWarmer::CacheWarmer(FileSystem& file_system, const std::filesystem::path& directory, PageStore& pages)
    : file_system_(file_system),
      path_(directory / kHotPagesFileName),
      pages_(pages),
      thread_(start_thread("cache_warmer", [this] { run_loop(); })) {}

CacheWarmer::~CacheWarmer() {
  wakeup_.close();
}

void CacheWarmer::run_loop() {
  const auto run_tolerating_errors = [](const auto& step) {
    try {
      step();
    } catch (const std::runtime_error& error) {
      spdlog::warn("the cache may be cold after a start: {}", error.what());
    }
  };
  run_tolerating_errors([&] {
    const TimePoint started_at = Clock::now();
    if (const size_t count = load_hot_pages(file_system_, path_, pages_, [&] { return wakeup_.wait({}); });
        count != 0) {
      spdlog::info("warmed the cache with {} pages in {:.1f} s", count,
                   std::chrono::duration<double>(Clock::now() - started_at).count());
    }
  });
  Duration interval = kMinSaveInterval;
  for (uint64_t saved_count = pages_.get_added_page_count(); wakeup_.wait(interval);) {
    const uint64_t added_count = pages_.get_added_page_count();
    const size_t cached_count = pages_.get_used_bytes() / PageCache::kBytesPerVersion;
    if (added_count - saved_count < std::max(kMinChangedPageCount, cached_count / kChangedPageDivisor))
      continue;
    saved_count = added_count;
    const TimePoint started_at = Clock::now();
    run_tolerating_errors([&] { save_hot_pages(file_system_, path_, pages_); });
    interval = std::max(kMinSaveInterval, kIntervalPerSaveTime * (Clock::now() - started_at));
  }
}

}  // namespace quorate::storage
