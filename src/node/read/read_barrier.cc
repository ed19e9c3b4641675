#include "node/read/read_barrier.h"

#include "base/metrics.h"
#include "node/interrupt.h"

namespace quorate::node {

void ReadBarrier::wait(SnapshotRequest request, OnPassed on_passed) {
  if (const std::optional<Index> index =
          request.is_linearizable && find_read_index_ ? find_read_index_() : std::nullopt) {
    request.is_linearizable = false;
    request.min_commit_index = std::max(request.min_commit_index, *index);
  }
  std::unique_lock lock(mutex_);
  if (request.is_linearizable) {
    unrequested_.push_back({std::move(request), Clock::now(), std::move(on_passed)});
    const bool is_first = unrequested_.size() == 1;
    const bool is_urgent = by_request_id_.empty();
    lock.unlock();
    if (is_first) on_read_index_needed_(is_urgent);
  } else if (is_readable(request.get_min_index())) {
    lock.unlock();
    on_passed(std::nullopt);
  } else {
    Reads& reads = by_index_[request.get_min_index()];
    reads.push_back({std::move(request), Clock::now(), std::move(on_passed)});
  }
}

void ReadBarrier::start_request(uint64_t request_id) {
  const std::lock_guard lock(mutex_);
  by_request_id_[request_id] = std::exchange(unrequested_, {});
}

void ReadBarrier::finish_requests(uint64_t request_id, Index read_index) {
  std::unique_lock lock(mutex_);
  while (!by_request_id_.empty() && by_request_id_.begin()->first <= request_id) {
    for (Read& read : by_request_id_.begin()->second) {
      read.request.is_linearizable = false;
      read.request.min_commit_index = std::max(read_index, read.request.min_commit_index);
      Reads& reads = by_index_[read.request.get_min_index()];
      reads.push_back(std::move(read));
    }
    by_request_id_.erase(by_request_id_.begin());
  }
  release_reads(std::move(lock));
}

void ReadBarrier::set_applied_index(Index index) {
  std::unique_lock lock(mutex_);
  applied_index_ = std::max(applied_index_, index);
  release_reads(std::move(lock));
}

void ReadBarrier::set_first_readable_index(std::optional<Index> index) {
  std::unique_lock lock(mutex_);
  first_readable_index_ = index;
  release_reads(std::move(lock));
}

bool ReadBarrier::is_readable(Index index) const {
  return first_readable_index_ && applied_index_ >= std::max(index, *first_readable_index_);
}

void ReadBarrier::release_reads(std::unique_lock<std::mutex> lock) {
  static const metrics::Phase phase("read_barrier");
  std::vector<Reads> released;
  while (!by_index_.empty() && is_readable(by_index_.begin()->first)) {
    released.push_back(std::move(by_index_.extract(by_index_.begin()).mapped()));
  }
  lock.unlock();
  for (Reads& reads : released) {
    phase.observe(Clock::now() - reads.front().arrived_at);
    for (Read& read : reads) read.on_passed(std::nullopt);
  }
}

void ReadBarrier::expire_reads(TimePoint now, bool is_lagging) {
  static auto& gauge = metrics::get_gauge("quorate_waiting_reads", "Reads that wait for an index");
  size_t waiting_count = 0;
  std::vector<std::pair<OnPassed, Error>> expired;
  Reads reads_without_lease;
  // Returns true if no read is left.
  const auto take_expired = [&](Reads& reads) {
    std::erase_if(reads, [&](Read& read) {
      if (read.request.lease && read.request.lease->is_lost) {
        read.request.lease.reset();
        reads_without_lease.push_back(std::move(read));
        return true;
      }
      std::optional<Error> error = poll_interrupt(read.request.interrupt, now);
      if (!error && (is_lagging || now - read.arrived_at > limits::kMaxMasterWait)) {
        error = {
            sqlstate::kCannotConnectNow,
            "this node has no master with a quorum, or has not caught up with the requested commit index"};
      }
      if (error) expired.emplace_back(std::move(read.on_passed), std::move(*error));
      return error.has_value();
    });
    waiting_count += reads.size();
    return reads.empty();
  };
  {
    const std::lock_guard lock(mutex_);
    take_expired(unrequested_);
    absl::erase_if(by_request_id_, [&](auto& element) { return take_expired(element.second); });
    absl::erase_if(by_index_, [&](auto& element) { return take_expired(element.second); });
  }
  gauge.Set(static_cast<double>(waiting_count));
  for (auto& [on_passed, error] : expired) on_passed(std::move(error));
  for (Read& read : reads_without_lease) wait(std::move(read.request), std::move(read.on_passed));
}

}  // namespace quorate::node
