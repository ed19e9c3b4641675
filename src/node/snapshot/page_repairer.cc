#include "node/snapshot/page_repairer.h"

#include <spdlog/spdlog.h>

#include "base/metrics.h"
#include "base/thread.h"
#include "storage/damage_state.h"

namespace quorate::node {
namespace {

using storage::PageNumber;
using storage::PageSet;

constexpr Duration kRetryInterval = std::chrono::milliseconds(500);

prometheus::Counter& get_repaired_page_counter() {
  static auto& counter =
      metrics::get_counter("quorate_repaired_pages_total", "Damaged pages that were overwritten in place");
  return counter;
}

}  // namespace

PageRepairer::PageRepairer(RpcEndpoint& rpc, storage::DatabaseFile& file, PeerLister list_peers)
    : rpc_(rpc), file_(file), list_peers_(std::move(list_peers)), thread_(start_thread("page_repair", [this] {
        for (TimePoint retry_time; wakeup_.wait(kRetryInterval);) {
          repair_new_pages();
          if (!storage::has_damage() || Clock::now() < retry_time || storage::get_damage().has_bad_sector)
            continue;
          retry_time = Clock::now() + kRetryInterval / 2;
          retry_unrepaired_pages();
        }
      })) {
  get_repaired_page_counter();
  storage::set_page_repairer([this] { wakeup_.notify(); });
}

PageRepairer::~PageRepairer() {
  storage::set_page_repairer(nullptr);
  wakeup_.close();
}

void PageRepairer::repair_new_pages() {
  static_assert(storage::kRepairedRangePageCount <= kMaxFetchedPageCount);
  while (const std::optional<PageNumber> number = storage::get_damage().new_pages.find_at_or_after(0)) {
    const PageNumber begin = *number - *number % storage::kRepairedRangePageCount;
    repair_pages(PageSet({{begin, begin + storage::kRepairedRangePageCount}}));
  }
}

void PageRepairer::retry_unrepaired_pages() {
  const std::vector<PageNumber> numbers =
      storage::get_damage().unrepaired_pages.list_pages(next_retried_page_, kMaxFetchedPageCount);
  next_retried_page_ = numbers.size() == kMaxFetchedPageCount ? numbers.back() + 1 : 0;
  PageSet pages;
  for (const PageNumber number : numbers) pages.insert(number);
  repair_pages(pages);
}

// A checkpoint may have rewritten or freed a page since its report, so this reads each again.
void PageRepairer::repair_pages(const PageSet& numbers) {
  const PageSet damaged_pages = storage::find_damaged_pages(file_, numbers);
  if (damaged_pages.is_empty()) return storage::end_page_repair(numbers, {});
  const auto checkpoint = file_.get_checkpoint();
  std::vector<PageNumber> used_numbers = damaged_pages.list_pages();
  std::erase_if(used_numbers, [&](PageNumber number) { return !checkpoint->layout.is_in_use(number); });
  auto [pages, lost_pages] =
      fetch_replacements(rpc_, RpcEndpoint::kSelf, *checkpoint, list_peers_(), std::move(used_numbers));
  append_trunk_pages(checkpoint->layout, damaged_pages.list_pages(), pages);
  if (!storage::find_damaged_pages(file_, file_.restore_pages(*checkpoint, pages)).is_empty())
    storage::report_bad_sector();

  const PageSet unrepaired_pages = storage::find_damaged_pages(file_, damaged_pages);
  if (const size_t count = damaged_pages.get_page_count() - unrepaired_pages.get_page_count(); count > 0) {
    get_repaired_page_counter().Increment(static_cast<double>(count));
    spdlog::warn("repaired {} damaged pages in place", count);
  }
  storage::end_page_repair(numbers, unrepaired_pages, lost_pages);
}

}  // namespace quorate::node
