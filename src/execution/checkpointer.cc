#include "execution/checkpointer.h"

#include <random>

#include "base/metrics.h"
#include "base/thread.h"

namespace quorate::execution {
namespace {

// A checkpoint is due at any of these. The last two bound the replay after a restart.
constexpr double kDueDirtyFraction = 0.3;
constexpr double kDueEntryCount = 800'000;
constexpr Duration kDueInterval = std::chrono::seconds(30);

constexpr double kBaseBytesPerSecond = 64.0 * kMiB;
constexpr double kStoppingBytesPerSecond = 512.0 * kMiB;
// The writer makes up for a delay of up to this much.
constexpr Duration kMaxPacingLag = std::chrono::milliseconds(4);

double draw_threshold_scale() {
  std::random_device device;
  return std::uniform_real_distribution(0.6, 1.0)(device);
}

}  // namespace

Checkpointer::Checkpointer(storage::PageStore& pages, storage::RecordStore& records, size_t page_cache_bytes)
    : pages_(pages),
      records_(records),
      page_cache_bytes_(page_cache_bytes),
      threshold_scale_(draw_threshold_scale()),
      checkpoint_index_(pages.get_checkpoint_metadata().position.index),
      started_index_(checkpoint_index_.load()),
      thread_(start_thread("checkpoint", [this] {
        while (wakeup_.wait()) {
          if (started_index_.load() > checkpoint_index_.load()) write_checkpoint();
        }
      })) {}

Checkpointer::~Checkpointer() {
  wakeup_.close();
}

void Checkpointer::start_if_due(const storage::CheckpointMetadata& committed) {
  if (!is_due(committed.position.index)) return;
  is_requested_ = false;
  started_at_ = Clock::now();
  pages_.begin_checkpoint(committed);
  records_.begin_checkpoint(committed.position.index);
  started_index_ = committed.position.index;
  wakeup_.notify();
}

void Checkpointer::request_final_checkpoint() {
  is_stopping_ = true;
  request_checkpoint();
}

bool Checkpointer::is_due(Index commit_index) const {
  const Index checkpoint_index = checkpoint_index_;
  if (started_index_.load() > checkpoint_index || commit_index == checkpoint_index) return false;
  return is_requested_ || get_dirty_fraction() > kDueDirtyFraction * threshold_scale_ ||
         static_cast<double>(commit_index - checkpoint_index) > kDueEntryCount * threshold_scale_ ||
         Clock::now() - started_at_ > kDueInterval * threshold_scale_;
}

void Checkpointer::write_checkpoint() {
  static const metrics::Phase phase("checkpoint");
  const TimePoint started_at = Clock::now();
  step_started_at_ = started_at;
  // Replay starts at the checkpoint, so the records must not be behind it.
  records_.flush_checkpoint(started_index_);
  TimePoint next_write_at = Clock::now();
  pages_.write_checkpoint([&](size_t byte_count) {
    const std::chrono::duration<double> delay(static_cast<double>(byte_count) / get_bytes_per_second());
    const TimePoint now = Clock::now();
    const bool is_on_schedule = next_write_at > now - kMaxPacingLag;
    next_write_at =
        std::max(next_write_at, now - kMaxPacingLag) + std::chrono::duration_cast<Duration>(delay);
    std::this_thread::sleep_until(next_write_at);
    step_started_at_ = Clock::now();
    return is_on_schedule;
  });
  records_.end_checkpoint(started_index_);
  step_started_at_ = TimePoint::max();
  checkpoint_index_ = started_index_.load();
  phase.observe(Clock::now() - started_at);
}

// The rate doubles with each further tenth of the cache that is dirty.
double Checkpointer::get_bytes_per_second() const {
  const double pressure = std::max(0.0, get_dirty_fraction() - kDueDirtyFraction);
  return (is_stopping_ ? kStoppingBytesPerSecond : kBaseBytesPerSecond) * std::exp2(pressure * 10);
}

double Checkpointer::get_dirty_fraction() const {
  return static_cast<double>(pages_.get_dirty_bytes()) / static_cast<double>(page_cache_bytes_);
}

}  // namespace quorate::execution
