#include "node/read/query_stream.h"

#include <absl/cleanup/cleanup.h>

#include "dialect/memory_size.h"
#include "execution/worker_pool.h"
#include "node/interrupt.h"

namespace quorate::node {
namespace {

// SQLite's connection with its full page cache, and the rendered rows that wait for the client.
constexpr size_t kFixedBytes = 3 * kMiB / 2;
// A batch may run this long without a permit.
constexpr Duration kPermitTimeout = std::chrono::seconds(1);
constexpr Duration kSlowDuration = std::chrono::milliseconds(20);

// The batch, and its rendering.
size_t count_stream_bytes(size_t batch_bytes) {
  return kFixedBytes + 2 * batch_bytes;
}

prometheus::Gauge& get_stream_gauge() {
  static auto& gauge = metrics::get_gauge("quorate_result_streams", "Queries that wait for their client");
  return gauge;
}

}  // namespace

std::unique_ptr<MemoryLease> QueryStream::try_lease_memory(size_t batch_bytes) {
  auto lease = std::make_unique<MemoryLease>(sql::get_portal_pool(), get_memory_shares().working_bytes);
  return lease->lease_bytes(count_stream_bytes(batch_bytes)) ? std::move(lease) : nullptr;
}

QueryStream::QueryStream(Host host, execution::CommittedSnapshot snapshot,
                         std::unique_ptr<sql::Executor> executor, std::unique_ptr<MemoryLease> lease,
                         sql::SuspendedTransactionPointer& suspended)
    : host_(std::move(host)),
      records_(std::move(snapshot.records)),
      pages_(host_.store, std::move(snapshot.pages), storage::PageTransaction::Purpose::kLocal, 0),
      executor_(std::move(executor)),
      lease_(std::move(lease)) {
  executor_->detach_query(pages_, *this, suspended);
  storage::swap_scan_detector(scan_detector_);
  get_stream_gauge().Increment();
}

void QueryStream::close_query() {
  if (!executor_) return;
  executor_->end_local();
  host_.return_executor(std::move(executor_));
  get_stream_gauge().Decrement();
}

void QueryStream::update_lease(std::span<const sql::Value> batch) {
  const size_t byte_count =
      executor_->find_query_bytes().value_or(0) +
      count_stream_bytes(sql::estimate_batch_bytes(sql::count_content_bytes(batch), batch.size()));
  if (!lease_->try_grow(byte_count)) throw make_pool_exhausted_error();
  if (lease_->get_bytes() > 2 * byte_count) lease_->shrink(byte_count);
}

bool QueryStream::read_batch(std::vector<sql::Value>& values, const Interrupt& interrupt) {
  if (error_) throw SqlException(*error_);
  interrupt_ = interrupt;
  started_at_ = Clock::now();
  storage::swap_scan_detector(scan_detector_);
  const absl::Cleanup end_batch = [this] {
    storage::swap_scan_detector(scan_detector_);
    if (std::exchange(has_permit_, false)) host_.slow_permits.release();
  };
  try {
    check_interrupt();
    if (executor_->resume_query(values)) {
      update_lease(values);
      return true;
    }
  } catch (const SqlException& exception) {
    error_ = exception.get_error();
    close_query();
    throw;
  }
  close_query();
  return false;
}

int64_t QueryStream::draw_sequence_value(std::string_view /*name*/) {
  throw SqlException(sqlstate::kFeatureNotSupported,
                     "a query cannot draw its first sequence value after it has begun to send rows");
}

void QueryStream::check_interrupt() {
  execution::WorkerPool::report_progress();
  const TimePoint now = Clock::now();
  if (std::optional<Error> error = poll_interrupt(interrupt_, now)) throw SqlException(std::move(*error));
  if (has_permit_ || now - started_at_ < kSlowDuration) return;
  has_permit_ = host_.slow_permits.try_acquire();
  if (!has_permit_ && now - started_at_ > kPermitTimeout) {
    throw SqlException(Error{sqlstate::kBusy,
                             "this node runs its limit of slow cursors and statements in blocks",
                             "retry_after_ms=1000"});
  }
}

}  // namespace quorate::node
