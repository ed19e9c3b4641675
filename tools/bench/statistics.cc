#include "tools/bench/statistics.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <utility>

namespace quorate::bench {
namespace {

constexpr Micros kGoodputDeadline = kSecond;

template <typename Record>
auto select_records(const std::deque<Record>& records, Window window) {
  return std::ranges::subrange(std::ranges::lower_bound(records, window.begin, {}, &Record::due_us),
                               std::ranges::lower_bound(records, window.end, {}, &Record::due_us));
}

struct SiteDurations {
  std::vector<uint32_t> commit;
  std::vector<uint32_t> commit_from_send;
  std::map<ReadClass, std::vector<uint32_t>> reads;
};

}  // namespace

Distribution summarize_durations(std::vector<uint32_t> durations_us) {
  if (durations_us.empty()) return {};
  auto unsorted = durations_us.begin();
  const auto select_ms = [&](size_t permille) {
    const auto rank = static_cast<ptrdiff_t>((durations_us.size() * permille + 999) / 1000);
    const auto selected = durations_us.begin() + rank - 1;
    std::nth_element(std::exchange(unsorted, selected), selected, durations_us.end());
    return to_milliseconds(*selected);
  };
  return {durations_us.size(), select_ms(500), select_ms(990), select_ms(999), select_ms(1000)};
}

WindowStatistics compute_statistics(const std::deque<History>& histories, Window window) {
  WindowStatistics statistics;
  std::map<std::string, SiteDurations> sites;
  std::vector<uint32_t> low_priority_commit;
  std::vector<uint32_t> generator_lag;
  for (const History& history : histories) {
    SiteDurations& site = sites[history.site];
    for (const WriteRecord& write : select_records(history.writes, window)) {
      const bool is_timely = write.is_acknowledged && write.latency_us <= kGoodputDeadline;
      ++statistics.offered_count;
      statistics.timely_count += is_timely;
      statistics.abandoned_count += !write.is_acknowledged;
      statistics.stalled_count += write.lag_us > kStallThreshold;
      generator_lag.push_back(write.lag_us);
      if (write.is_low_priority) {
        low_priority_commit.push_back(write.latency_us);
      } else {
        site.commit.push_back(write.latency_us);
        site.commit_from_send.push_back(write.latency_us - write.send_delay_us);
      }
    }
    for (const ReadRecord& read : select_records(history.reads, window)) {
      site.reads[read.read_class].push_back(read.latency_us);
    }
  }
  for (auto& [name, site] : sites) {
    statistics.sites[name] = {summarize_durations(std::move(site.commit)),
                              summarize_durations(std::move(site.commit_from_send)),
                              summarize_durations(std::move(site.reads[ReadClass::kLinearizable])),
                              summarize_durations(std::move(site.reads[ReadClass::kSession])),
                              summarize_durations(std::move(site.reads[ReadClass::kWaitingSession]))};
  }
  statistics.low_priority_commit = summarize_durations(std::move(low_priority_commit));
  statistics.generator_lag = summarize_durations(std::move(generator_lag));
  return statistics;
}

AcknowledgementTimes::AcknowledgementTimes(const std::deque<History>& histories) {
  for (const History& history : histories) {
    std::vector<bool>& milliseconds = sites_[history.site];
    for (const WriteRecord& write : history.writes) {
      if (!write.is_acknowledged) continue;
      const size_t index = (size_t{write.due_us} + write.latency_us) / kMillisecond;
      if (index >= milliseconds.size()) milliseconds.resize(index + 1);
      milliseconds[index] = true;
    }
  }
}

Micros AcknowledgementTimes::find_longest_gap(const std::string& site, Window window) const {
  const std::vector<bool>& milliseconds = sites_.at(site);
  std::optional<Micros> previous;
  Micros longest = 0;
  for (size_t index = 0; index < milliseconds.size() && previous.value_or(0) < window.end; ++index) {
    if (!milliseconds[index]) continue;
    const Micros time = static_cast<Micros>(index) * kMillisecond;
    if (time > window.begin) longest = std::max(longest, time - previous.value_or(window.begin));
    previous = time;
  }
  return std::max(longest, window.end - previous.value_or(window.begin));
}

}  // namespace quorate::bench
