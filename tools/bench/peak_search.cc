#include "tools/bench/peak_search.h"

#include <algorithm>
#include <cmath>

namespace quorate::bench {
namespace {

constexpr double kCoarseFactor = 1.44;  // Two bisections bring it below kResolution.
constexpr double kResolution = 1.1;
constexpr double kOverloadFactor = 1.2;
constexpr size_t kMaxStepCount = 14;
constexpr double kRampSeconds = 1;
constexpr double kMaxBacklogSeconds = 0.25;
constexpr double kMaxDrainSeconds = 10;
constexpr double kDrainPollSeconds = 0.1;

struct Step {
  const Phase* phase;
  bool is_held;
  bool has_fallen_behind;
};

std::string get_master_site(Run& run) {
  if (!run.get_topology().has_status_endpoints) return run.get_options().load.client_sites.front();
  return run.wait_for_master().site;
}

// Drains the backlog, so that it is not charged to the next step.
void drain_backlog(Run& run) {
  run.hold_transition("drain", 0, 0);
  for (double seconds = 0; seconds < kMaxDrainSeconds && run.get_load().get_progress().unfinished_count > 0;
       seconds += kDrainPollSeconds) {
    sleep_for_seconds(kDrainPollSeconds);
  }
}

// The verdict comes from counters, since the exact percentiles exist only after the run.
Step play_step(Run& run, double rate) {
  const std::string name = fmt::format("{:.0f}/s", rate);
  const std::string site = get_master_site(run);
  run.hold_transition("to " + name, rate, kRampSeconds);
  const Counters before = run.get_load().get_site_counters(site);
  const Phase& phase = run.hold_phase(name, rate, run.get_seconds(10));
  Counters counters = run.get_load().get_site_counters(site);
  counters.accumulate(before, -1);

  const Progress progress = run.get_load().get_progress();
  const double acknowledged_per_second =
      static_cast<double>(progress.counters.acknowledged_count - phase.begin.counters.acknowledged_count) /
      to_seconds(run.get_load().get_time() - phase.begin.time);
  const bool has_fallen_behind =
      run.is_true_in_any_process(name + " is behind", static_cast<double>(progress.unfinished_count) >
                                                          kMaxBacklogSeconds * acknowledged_per_second);
  const bool is_late =
      run.is_true_in_any_process(name + " is late", counters.late_count * 100 > counters.acknowledged_count);
  if (has_fallen_behind || is_late) drain_backlog(run);
  return {&phase, !has_fallen_behind && !is_late, has_fallen_behind};
}

std::vector<Step> play_steps(Run& run) {
  std::vector<Step> steps;
  double held_rate = 0;
  double missed_rate = INFINITY;
  for (double rate = run.get_rate(); missed_rate > kResolution * held_rate && steps.size() < kMaxStepCount;) {
    (steps.emplace_back(play_step(run, rate)).is_held ? held_rate : missed_rate) = rate;
    if (held_rate == 0 && rate < run.get_rate() / 2) break;
    rate = held_rate == 0            ? rate / kCoarseFactor
           : std::isinf(missed_rate) ? rate * kCoarseFactor
                                     : std::sqrt(held_rate * missed_rate);
  }
  const auto get_rate = [](const Step& step) { return step.phase->rate; };
  while (std::ranges::none_of(steps, &Step::has_fallen_behind) && steps.size() < kMaxStepCount) {
    steps.push_back(play_step(run, kOverloadFactor * get_rate(std::ranges::max(steps, {}, get_rate))));
  }
  return steps;
}

}  // namespace

void measure_peak(Run& run, double target_rate) {
  const std::vector<Step> steps = play_steps(run);
  run.finish();
  double held_rate = 0;
  double best_goodput = 0;
  for (const Step& step : steps) {
    const Phase& phase = *step.phase;
    if (phase.get_headline_latency().p99_ms <= to_milliseconds(kPeakLatency) && !step.has_fallen_behind &&
        phase.get_goodput() >= 0.99 * phase.get_offered_rate()) {
      held_rate = std::max(held_rate, phase.rate);
    }
    best_goodput = std::max(best_goodput, phase.get_goodput());
  }
  run.expect_at_least("highest rate with a p99 of at most 50 ms", held_rate, target_rate, "/s");
  run.expect_at_least("highest goodput", best_goodput, target_rate, "/s");
}

}  // namespace quorate::bench
