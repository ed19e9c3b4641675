#include "base/cpu/cpu_plan.h"

#include <gtest/gtest.h>

namespace quorate {
namespace {

class CpuPlanTest : public testing::Test {
 protected:
  // Returns the reserved CPUs after `period_count` periods of 100 ms.
  size_t report_usage(const CpuPlan::Usage& usage, int period_count = 10) {
    size_t reserved_count = 0;
    while (period_count-- > 0) reserved_count = plan_.update(usage, now_ += std::chrono::milliseconds(100));
    return reserved_count;
  }

  CpuPlan plan_;
  TimePoint now_;
};

TEST_F(CpuPlanTest, ReservesOnlyAfterALoadWithoutOtherProcesses) {
  EXPECT_EQ(report_usage({5, 0, 0.01, 0}), 0);
  EXPECT_EQ(report_usage({5, 0.1, 0.2, 0.02}), 3);
  EXPECT_EQ(report_usage({5, 0, 0.01, 0}), 3);
}

TEST_F(CpuPlanTest, NodesThatShareCpusReserveNone) {
  EXPECT_EQ(report_usage({32, 0.1, 0.2, 0.3}), 0);
  EXPECT_EQ(report_usage({32, 1, 1, 2}), 0);
}

TEST_F(CpuPlanTest, AnotherProcessEndsTheReservationForSomeSeconds) {
  EXPECT_EQ(report_usage({8, 0.5, 0.5, 0}), 4);
  EXPECT_EQ(report_usage({8, 0.5, 0.5, 2}, /*period_count=*/2), 0);
  EXPECT_EQ(report_usage({8, 0.5, 0.5, 0}, /*period_count=*/30), 0);
  EXPECT_EQ(report_usage({8, 0.5, 0.5, 0}, /*period_count=*/30), 4);
}

TEST_F(CpuPlanTest, BusyReadersTakeTheReservedCpusBack) {
  size_t reserved_count = report_usage({8, 0.1, 1, 0});
  for (int period = 0; period < 4; ++period)
    reserved_count =
        report_usage({8, 0.1, static_cast<double>(8 - reserved_count) - 0.1, 0}, /*period_count=*/1);
  EXPECT_EQ(reserved_count, 0);
}

TEST_F(CpuPlanTest, ThreadsPollOnlyOnReservedCpusThatNoWorkerNeeds) {
  report_usage({5, 1, 1, 0, /*last_worker=*/0, /*benefits_from_polling=*/false});
  EXPECT_FALSE(plan_.may_workers_poll() || plan_.may_network_poll());
  report_usage({5, 1, 1, 0, /*last_worker=*/0, /*benefits_from_polling=*/true});
  EXPECT_TRUE(plan_.may_workers_poll() && plan_.may_network_poll());
  report_usage({5, 3.5, 1, 0, /*last_worker=*/0.5, /*benefits_from_polling=*/true}, /*period_count=*/1);
  EXPECT_TRUE(plan_.may_workers_poll());
  EXPECT_FALSE(plan_.may_network_poll());
  report_usage({5, 1, 1, /*other_processes=*/2, /*last_worker=*/0, /*benefits_from_polling=*/true});
  EXPECT_FALSE(plan_.may_workers_poll() || plan_.may_network_poll());
}

TEST_F(CpuPlanTest, RefusalsTakeNoCpuFromBusyWorkers) {
  EXPECT_EQ(report_usage({.cpu_count = 4, .workers = 1.8, .other_threads = 2}), 0);
  EXPECT_EQ(report_usage({.cpu_count = 4, .workers = 1.8, .other_threads = 2, .is_shedding_load = true}), 2);
  EXPECT_EQ(report_usage({.cpu_count = 4, .workers = 0.5, .other_threads = 2, .is_shedding_load = true}), 1);
}

TEST_F(CpuPlanTest, BusyFrontEndEndsTheReservationButOneBusyPeriodDoesNot) {
  EXPECT_EQ(report_usage({.cpu_count = 4, .workers = 1, .other_threads = 1}), 2);
  EXPECT_EQ(report_usage({.cpu_count = 4, .workers = 1, .other_threads = 2}, /*period_count=*/1), 1);
  EXPECT_EQ(report_usage({.cpu_count = 4, .workers = 1, .other_threads = 2}), 0);
  EXPECT_EQ(report_usage({.cpu_count = 4, .workers = 2, .other_threads = 1.8}), 1);
}

TEST_F(CpuPlanTest, SurgeOfTheFrontEndEndsTheReservationAtOnceUnlessItIsOfWrites) {
  constexpr CpuPlan::Usage kLight{.cpu_count = 5, .workers = 0.2, .other_threads = 0.4, .front_end = 0.1};
  constexpr CpuPlan::Usage kBlocks{.cpu_count = 5, .workers = 1, .other_threads = 1.4, .front_end = 0.8};
  constexpr CpuPlan::Usage kWrites{.cpu_count = 5, .workers = 2, .other_threads = 1.4, .front_end = 0.8};
  EXPECT_EQ(report_usage(kLight), 3);
  EXPECT_EQ(report_usage(kBlocks, /*period_count=*/1), 0);
  EXPECT_EQ(report_usage(kBlocks), 3);
  report_usage(kLight);
  EXPECT_EQ(report_usage(kWrites, /*period_count=*/1), 3);
}

TEST_F(CpuPlanTest, TheKernelsWorkCountsAsDemandForSharedCpus) {
  EXPECT_EQ(report_usage({.cpu_count = 8, .workers = 2, .other_threads = 2.8}), 4);
  EXPECT_EQ(report_usage({.cpu_count = 8, .workers = 2, .other_threads = 2.8, .other_processes = 0.7}), 3);
}

TEST_F(CpuPlanTest, MasterWithColdDataKeepsItsCpusBesideTheKernelsWork) {
  EXPECT_EQ(report_usage({.cpu_count = 8, .workers = 2, .other_threads = 2.3, .other_processes = 1.4}), 3);
}

TEST_F(CpuPlanTest, SmallMachineReservesNone) {
  EXPECT_EQ(report_usage({3, 0.5, 0.5, 0}), 0);
}

}  // namespace
}  // namespace quorate
