#include "tools/bench/breakdown.h"

#include <gmock/gmock.h>

namespace quorate::bench {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

MetricValues make_metrics(int fast_count, int slow_count, double cpu_seconds) {
  return parse_metrics(fmt::format(R"(# HELP quorate_phase_seconds Time spent in each phase of a command
quorate_phase_seconds_bucket{{phase="flush",le="0.002"}} {0}
quorate_phase_seconds_bucket{{phase="flush",le="0.01"}} {1}
quorate_phase_seconds_bucket{{phase="flush",le="+Inf"}} {1}
quorate_thread_cpu_seconds_total{{thread="network"}} {2}
)",
                                   fast_count, fast_count + slow_count, cpu_seconds));
}

TEST(Breakdown, CoversOnlyTheInterval) {
  const std::string text = format_breakdown({{"a1", make_metrics(0, 1000, 5)}},
                                            {{"a1", make_metrics(50, 1050, 7)}}, /*seconds=*/10, 400'000);
  EXPECT_THAT(text, ContainsRegex("flush +2.00 9.84\n"));
  EXPECT_THAT(text, ContainsRegex("replay +-\n"));
  EXPECT_THAT(text, ContainsRegex("network +5.0 "));
}

TEST(Breakdown, OmitsANodeThatHasRestarted) {
  const std::string text =
      format_breakdown({{"a1", make_metrics(0, 0, 5)}, {"b1", make_metrics(0, 0, 5)}},
                       {{"a1", make_metrics(1, 1, 7)}, {"b1", make_metrics(1, 1, 1)}}, /*seconds=*/10, 2);
  EXPECT_THAT(text, HasSubstr("a1"));
  EXPECT_THAT(text, Not(HasSubstr("b1")));
}

}  // namespace
}  // namespace quorate::bench
