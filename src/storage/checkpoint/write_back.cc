#include "storage/checkpoint/write_back.h"

#include <algorithm>

#include "base/metrics.h"
#include "base/thread.h"
#include "storage/log/flush_monitor.h"

namespace quorate::storage {
namespace {

constexpr double kMinShare = 0.15;
// Past this fraction of the limit, the load is a long one, and slow flushes no longer pause the write-back.
constexpr double kYieldingFillFraction = 0.2;
// The share rises to 1 between these fractions of the limit.
constexpr double kLowFillFraction = 0.6;
constexpr double kHighFillFraction = 0.95;
// A read or a log flush waits for the writes that the disk has queued, so they are few while there is time.
constexpr size_t kPacedWriteCount = 4;
constexpr size_t kUrgentWriteCount = 16;
// One stall of the disk must not stop the write-back for several times as long.
constexpr Duration kMaxPause = std::chrono::milliseconds(50);
// Under load, the next checkpoints supersede many pages of the newest segments.
constexpr size_t kDeferredSegmentCount = 4;
constexpr Duration kIdlePause = std::chrono::hours(1);
// Of the space that is free or that the segments have. So the limit falls as other files fill the disk.
constexpr double kMaxSpaceFraction = 0.5;

}  // namespace

double get_write_back_share(double fill_fraction) {
  const double urgency = (fill_fraction - kLowFillFraction) / (kHighFillFraction - kLowFillFraction);
  return std::lerp(kMinShare, 1.0, std::clamp(urgency, 0.0, 1.0));
}

WriteBack::WriteBack(JournaledFile& file, uint64_t max_journal_bytes)
    : file_(file), max_journal_bytes_(max_journal_bytes) {
  update_limit();
  thread_ = start_thread("write_back", [this] {
    while (wakeup_.wait(run_step())) continue;
  });
}

void WriteBack::make_room(const PaceFunction& pace) {
  update_limit();
  while (get_fill_fraction() > 1 && file_.write_back_pages(File::kMaxBatchWriteCount)) pace(0);
}

void WriteBack::hurry() {
  is_hurried_ = true;
  notify();
}

void WriteBack::update_limit() {
  std::error_code error;
  const uint64_t free_bytes = std::filesystem::space(file_.get_journal_path(), error).available;
  if (error) return;
  const auto usable_bytes = static_cast<uint64_t>(
      static_cast<double>(free_bytes + file_.get_journal_page_count() * kPageBytes) * kMaxSpaceFraction);
  limit_bytes_ = std::clamp<uint64_t>(usable_bytes, 1, max_journal_bytes_);
}

double WriteBack::get_fill_fraction() const {
  return static_cast<double>(file_.get_journal_page_count() * kPageBytes) / static_cast<double>(limit_bytes_);
}

bool WriteBack::should_yield(TimePoint now) const {
  if (is_hurried_ || get_fill_fraction() > kLowFillFraction) return false;
  const FlushMonitor& monitor = get_flush_monitor();
  return (monitor.is_log_busy(now) && file_.count_segments() <= kDeferredSegmentCount) ||
         (monitor.is_disk_congested(now) && get_fill_fraction() < kYieldingFillFraction);
}

// Returns the pause before the next step.
Duration WriteBack::run_step() {
  static auto& written_count = metrics::get_counter("quorate_written_back_pages_total",
                                                    "Pages copied from the journal in the background");
  static auto& journal_gauge =
      metrics::get_gauge("quorate_journal_bytes", "Checkpointed pages that wait to be written back");
  const double share = is_hurried_ ? 1 : get_write_back_share(get_fill_fraction());
  const TimePoint started_at = Clock::now();
  journal_gauge.Set(static_cast<double>(file_.get_journal_page_count() * kPageBytes));
  if (should_yield(started_at)) return kMaxPause;
  const std::optional<size_t> byte_count = file_.write_back_pages(is_hurried_ ? File::kMaxBatchWriteCount
                                                                  : share < 1 ? kPacedWriteCount
                                                                              : kUrgentWriteCount);
  if (!byte_count) return kIdlePause;
  written_count.Increment(static_cast<double>(*byte_count) / kPageBytes);
  return std::min(std::chrono::duration_cast<Duration>((Clock::now() - started_at) * (1 / share - 1)),
                  kMaxPause);
}

}  // namespace quorate::storage
