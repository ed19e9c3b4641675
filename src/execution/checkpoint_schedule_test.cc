#include "execution/checkpoint_schedule.h"

#include <gtest/gtest.h>

namespace quorate::execution {
namespace {

struct Outcome {
  double max_dirty_fraction = 0;
  double max_unsaved_seconds = 0;  // From the start of the last finished checkpoint.
  double max_pages_per_second = 0;
};

// Simulates five minutes of steady load, on a disk that writes whatever the schedule requires.
Outcome simulate_load(double entries_per_second, double dirtied_pages_per_second, double cache_page_count) {
  constexpr auto kStep = std::chrono::milliseconds(10);
  constexpr double kStepSeconds = 0.01;
  Outcome outcome;
  CheckpointBacklog backlog;
  double new_page_count = 0;
  double checkpoint_page_count = 0;
  double progress = 1;
  double unsaved_seconds = 0;
  for (int step = 0; step < 30'000; ++step) {
    backlog.age += kStep;
    backlog.entry_count += static_cast<uint64_t>(entries_per_second * kStepSeconds);
    unsaved_seconds += kStepSeconds;
    new_page_count += dirtied_pages_per_second * kStepSeconds;
    backlog.dirty_fraction = (new_page_count + checkpoint_page_count) / cache_page_count;
    outcome.max_dirty_fraction = std::max(outcome.max_dirty_fraction, backlog.dirty_fraction);
    outcome.max_unsaved_seconds = std::max(outcome.max_unsaved_seconds, unsaved_seconds);
    if (progress < 1) {
      const double written_fraction = get_required_progress(backlog) - progress;
      outcome.max_pages_per_second =
          std::max(outcome.max_pages_per_second, written_fraction * checkpoint_page_count / kStepSeconds);
      progress = get_required_progress(backlog);
      if (progress < 1) continue;
      checkpoint_page_count = 0;
      unsaved_seconds = std::chrono::duration<double>(backlog.age).count();
    } else if (get_checkpoint_urgency(backlog) >= 1) {
      backlog = {.initial_dirty_fraction = backlog.dirty_fraction};
      checkpoint_page_count = std::exchange(new_page_count, 0);
      progress = 0;
    }
  }
  return outcome;
}

TEST(CheckpointScheduleTest, WritesSteadilyAndBoundsTheReplayAndTheDirtyPagesForAnyCacheSize) {
  for (const double cache_page_count : {1e5, 2e6, 1e7, 1e8}) {
    for (const double entries_per_second : {15'000, 40'000, 160'000}) {
      const double pages_per_second = 0.4 * entries_per_second;
      const Outcome outcome = simulate_load(entries_per_second, pages_per_second, cache_page_count);
      SCOPED_TRACE(testing::Message()
                   << cache_page_count << " pages, " << entries_per_second << " entries a second");
      EXPECT_LE(outcome.max_dirty_fraction, 0.5);
      EXPECT_LE(outcome.max_unsaved_seconds, 19);
      EXPECT_LE(outcome.max_pages_per_second, 1.3 * pages_per_second);
      EXPECT_GE(outcome.max_pages_per_second, pages_per_second);
    }
  }
}

TEST(CheckpointScheduleTest, DeferralLengthensOnlyTheShortCycle) {
  const auto get_cycle_seconds = [](bool is_data_cold, bool is_disk_congested) {
    CheckpointBacklog backlog;
    for (; get_checkpoint_urgency(backlog) < 1; backlog.entry_count += 40'000) {
      backlog.age += std::chrono::seconds(1);
      backlog.deferral += get_checkpoint_deferral(std::chrono::seconds(1), is_data_cold, is_disk_congested);
    }
    return backlog.age / std::chrono::seconds(1);
  };
  EXPECT_EQ(get_cycle_seconds(/*is_data_cold=*/true, /*is_disk_congested=*/true), 5);
  EXPECT_EQ(get_cycle_seconds(/*is_data_cold=*/false, /*is_disk_congested=*/false), 10);
  EXPECT_EQ(get_cycle_seconds(/*is_data_cold=*/false, /*is_disk_congested=*/true), 20);
}

TEST(CheckpointScheduleTest, LightLoadHasTheLongCycle) {
  EXPECT_LT(get_checkpoint_urgency({std::chrono::seconds(29), 50'000}), 1);
  EXPECT_GE(get_checkpoint_urgency({std::chrono::seconds(30), 1}), 1);
}

}  // namespace
}  // namespace quorate::execution
