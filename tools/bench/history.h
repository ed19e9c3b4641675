// What the clients sent and what they were told. Statistics and checks are both computed from it.
#pragma once

#include <cstdint>
#include <deque>
#include <mutex>
#include <string>
#include <vector>

namespace quorate::bench {

// Microseconds. A time counts from the start of the load, and fits 32 bits in a record.
using Micros = int64_t;
constexpr Micros kMillisecond = 1000;
constexpr Micros kSecond = 1000 * kMillisecond;

inline double to_seconds(Micros duration) {
  return static_cast<double>(duration) / kSecond;
}
inline double to_milliseconds(Micros duration) {
  return static_cast<double>(duration) / kMillisecond;
}

struct WriteRecord {
  uint32_t user_id = 0;
  uint32_t due_us = 0;
  uint32_t lag_us = 0;         // From the due time until the generator created the command.
  uint32_t send_delay_us = 0;  // From the due time until the first attempt was sent.
  uint32_t latency_us = 0;     // From the due time until it was acknowledged or abandoned.
  uint32_t result_hash = 0;    // Of the first successful reply, or 0.
  uint16_t latest_attempt = 0;
  uint16_t unrefused_attempt_count = 0;  // While 0, the receipt must not exist.
  bool is_committed = false;             // Some copy reported success, so the receipt must exist.
  bool is_acknowledged = false;          // The original copy reported success.
  bool is_finished = false;              // The original copy was acknowledged or abandoned.
  bool is_low_priority = false;
};

enum class ReadClass : uint8_t {
  kLinearizable,
  kSession,         // The node was known to have the writer's commit index.
  kWaitingSession,  // The node may have had to wait for it.
};

struct ReadRecord {
  uint32_t due_us = 0;
  uint32_t latency_us = 0;  // Until it was answered or abandoned.
  ReadClass read_class = ReadClass::kLinearizable;
};

// Receipt IDs interleave those of up to this many histories, so they grow with time across all clients.
constexpr uint64_t kReceiptIdStride = 256;
// The IDs of preloaded receipts are lower, and all IDs are below 2^40.
constexpr uint64_t kFirstLiveReceiptId = uint64_t{1} << 38;

// The records of one generator thread, in order of due time.
struct History {
  std::string site;
  uint64_t first_receipt_id = 0;
  std::deque<WriteRecord> writes;
  std::deque<ReadRecord> reads;

  uint64_t get_receipt_id(size_t write_index) const {
    return first_receipt_id + write_index * kReceiptIdStride;
  }
};

// Counts wrong answers and keeps the first few descriptions. Thread-safe.
class Violations {
 public:
  void add(std::string description) {
    const std::lock_guard lock(mutex_);
    if (++count_ <= kMaxDescriptionCount) descriptions_.push_back(std::move(description));
  }
  size_t get_count() const {
    const std::lock_guard lock(mutex_);
    return count_;
  }
  std::vector<std::string> get_descriptions() const {
    const std::lock_guard lock(mutex_);
    return descriptions_;
  }

 private:
  static constexpr size_t kMaxDescriptionCount = 20;

  mutable std::mutex mutex_;
  size_t count_ = 0;
  std::vector<std::string> descriptions_;
};

}  // namespace quorate::bench
