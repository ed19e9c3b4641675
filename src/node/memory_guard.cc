#include "node/memory_guard.h"

#include <sys/prctl.h>

#include "base/memory/mallctl.h"
#include "base/memory/memory_exhaustion.h"
#include "base/metrics.h"
#include "base/thread.h"
#include "sql/executor.h"
#include "sql/plan_cache.h"
#include "storage/loading/page_loader.h"

namespace quorate::node {
namespace {

constexpr Duration kCheckInterval = std::chrono::milliseconds(5);
// Within twice the margin. A few threads can take several MiB in this time.
constexpr Duration kShortCheckInterval = std::chrono::milliseconds(1);
// Far from the limit, the next check is due when the process could have come close at this rate.
constexpr size_t kMaxGrowthBytesPerMs = 16 * kMiB;
constexpr Duration kMaxCheckInterval = std::chrono::milliseconds(100);
// Each check gives this fraction of the memory that has become available back to the page cache.
constexpr size_t kRestorationDivisor = 256;
// How long a SQLite connection must have been idle to be closed.
constexpr Duration kIdleSessionTimeout = std::chrono::seconds(1);
constexpr Duration kIdleSessionTimeoutWhenExhausted = std::chrono::milliseconds(100);

void purge_free_memory() {
  static auto& purge_count = metrics::get_counter("quorate_memory_purges_total",
                                                  "Times that free memory was returned to the kernel");
  // The kernel would fill the purged ranges again to form huge pages. The allocator would not know, and so
  // would never purge them a second time.
  [[maybe_unused]] static const int kResult = prctl(PR_SET_THP_DISABLE, 1UL, 0UL, 0UL, 0UL);
  purge_count.Increment();
  mallctl("arena.0.purge", nullptr, nullptr, nullptr, 0);
}

}  // namespace

MemoryGuard::MemoryGuard(const MemoryShares& shares, storage::PageStore& pages)
    : shares_(shares),
      pages_(pages),
      heap_reserve_(
          {.reserve_bytes = shares.heap_reserve_bytes,
           .expected_bytes = pages.get_file_bytes() > shares.limit_bytes ? shares.page_cache_bytes : 0,
           .is_loaded = [&pages] { return pages.get_loader().is_disk_busy(Clock::now()); }}),
      thread_(start_thread("memory_guard", [this] {
        if (mallctl == nullptr) return;
        set_max_resident_bytes(shares_.limit_bytes - shares_.margin_bytes / 4 * 3);
        while (wakeup_.wait(check_resident_size())) {
        }
      })) {}

MemoryGuard::~MemoryGuard() {
  wakeup_.close();
}

Duration MemoryGuard::check_resident_size() {
  const size_t target_bytes = shares_.limit_bytes - shares_.margin_bytes;
  release_idle_sessions();
  size_t resident_bytes = read_resident_bytes();
  heap_reserve_.set_paused(withheld_bytes_ != 0 ||
                           resident_bytes + shares_.heap_reserve_bytes > target_bytes);
  if (resident_bytes > target_bytes) {
    purge_free_memory();
    resident_bytes = read_resident_bytes();
  }
  check_memory_exhausted();
  if (resident_bytes > target_bytes) {
    // The other half lets writes and checkpoints go on.
    set_withheld_bytes(
        std::min(withheld_bytes_ + resident_bytes - target_bytes, shares_.page_cache_bytes / 2));
  } else if (withheld_bytes_ != 0) {
    const size_t restored_bytes = (target_bytes - resident_bytes) / kRestorationDivisor;
    set_withheld_bytes(withheld_bytes_ - std::min(withheld_bytes_, restored_bytes));
  }
  if (resident_bytes + shares_.margin_bytes > target_bytes) return kShortCheckInterval;
  if (withheld_bytes_ != 0) return kCheckInterval;
  const std::chrono::milliseconds safe_time((target_bytes - shares_.margin_bytes - resident_bytes) /
                                            kMaxGrowthBytesPerMs);
  return std::clamp<Duration>(safe_time, kCheckInterval, kMaxCheckInterval);
}

void MemoryGuard::release_idle_sessions() {
  static auto& gauge =
      metrics::get_gauge("quorate_plan_bytes", "Memory of compiled statements and procedures");
  const size_t plan_bytes = sql::PlanCache::get_total_bytes();
  gauge.Set(static_cast<double>(plan_bytes));
  if (!is_memory_exhausted() && plan_bytes <= sql::PlanCache::get_share_bytes() / 2) return;
  const Duration timeout = is_memory_exhausted() ? kIdleSessionTimeoutWhenExhausted : kIdleSessionTimeout;
  if (Clock::now() - sessions_released_at_ < timeout) return;
  sql::Executor::release_idle_sessions();
  sessions_released_at_ = Clock::now();
}

void MemoryGuard::set_withheld_bytes(size_t byte_count) {
  static auto& gauge = metrics::get_gauge("quorate_withheld_page_cache_bytes",
                                          "Part of the page cache's share that other memory has taken");
  gauge.Set(static_cast<double>(byte_count));
  withheld_bytes_ = byte_count;
  pages_.withhold_memory(byte_count);
}

}  // namespace quorate::node
