#pragma once

#include <map>
#include <mutex>
#include <span>

#include "execution/entry.h"

namespace quorate::execution {

// When a follower last told the master that it is still executing an announced task. Thread-safe.
class FollowerReports {
 public:
  void record_reports(std::span<const CommandId> ids, TimePoint now) {
    const std::lock_guard lock(mutex_);
    std::erase_if(report_times_, [&](const auto& report) { return now - report.second > kMaxReportAge; });
    for (const CommandId id : ids) report_times_[id] = now;
  }

  // Returns the clock's epoch if there is no report.
  TimePoint get_report_time(CommandId id) const {
    const std::lock_guard lock(mutex_);
    const auto found = report_times_.find(id);
    return found == report_times_.end() ? TimePoint{} : found->second;
  }

 private:
  static constexpr Duration kMaxReportAge = std::chrono::seconds(1);

  mutable std::mutex mutex_;
  std::map<CommandId, TimePoint> report_times_;
};

}  // namespace quorate::execution
