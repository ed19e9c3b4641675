#include "node/write/preparation_table.h"

namespace quorate::node {
namespace {

// A voter repeats its report every few milliseconds until it has finished.
constexpr Duration kMaxPreparationReportAge = std::chrono::milliseconds(100);

}  // namespace

std::vector<execution::PreparationReport> PreparationTable::record_report(
    NodeId peer, const std::vector<execution::CommandId>& ids, const consensus::Quorum& quorum,
    consensus::NodePredicate reachable_nodes, TimePoint now) {
  std::erase_if(report_times_,
                [&](const auto& report) { return now - report.second > kMaxPreparationReportAge; });
  std::vector<execution::PreparationReport> reports;
  for (const execution::CommandId id : ids) {
    report_times_[{peer, id}] = now;
    const auto is_ready = [&](NodeId node) {
      return reachable_nodes(node) && !report_times_.contains({node, id});
    };
    reports.push_back({id, !quorum.is_reached(is_ready)});
  }
  return reports;
}

TimePoint PreparationTable::find_quorum_connection_time(const consensus::Quorum& quorum,
                                                        consensus::NodePredicate reachable_nodes) const {
  std::vector<TimePoint> times(1);
  for (const auto& [peer, time] : connection_times_) times.push_back(time);
  std::ranges::sort(times);
  for (const TimePoint time : times) {
    const auto was_connected = [&](NodeId node) {
      const auto found = connection_times_.find(node);
      return reachable_nodes(node) && (found == connection_times_.end() || found->second <= time);
    };
    if (quorum.is_reached(was_connected)) return time;
  }
  return {};
}

}  // namespace quorate::node
