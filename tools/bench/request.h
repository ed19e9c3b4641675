#pragma once

#include <cstdint>

#include "tools/bench/history.h"
#include "tools/bench/schema.h"

namespace quorate::bench {

// Replies on a connection come in order, so each kind of request has connections of its own.
enum class Channel : uint8_t { kWrite, kLowPriorityWrite, kLinearizableRead, kSessionRead, kBarrier };
constexpr size_t kChannelCount = 5;

// What a read must show: the user's writes that were acknowledged before it was created.
struct ReadExpectation {
  uint32_t user_id = 0;
  uint32_t min_receipt_count = 0;
  uint64_t receipt_id = 0;    // One of these receipts.
  uint64_t commit_index = 0;  // Covers all of them.
};

// One attempt at a write, a read or a barrier.
struct Request {
  static constexpr uint16_t kNoNode = UINT16_MAX;

  Channel channel = Channel::kWrite;
  bool is_duplicate = false;
  ReadQuery query = ReadQuery::kAccount;
  BlockStep block_step = BlockStep::kBegin;  // With Schema::writes_in_blocks.
  uint16_t attempt = 0;
  uint16_t node_index = kNoNode;  // Where it, or the attempt before it, was routed.
  // Index in History::writes or History::reads. For a barrier, the number of writes that it covers.
  uint32_t record_index = 0;
  Micros due_time = 0;
  ReadExpectation expectation;
  int64_t amount_cents = 0;  // What BlockStep::kInsertReceipt has sent.
  int64_t job_id = 0;        // What BlockStep::kEnqueue has returned.

  bool is_write() const { return channel == Channel::kWrite || channel == Channel::kLowPriorityWrite; }
  bool is_read() const { return channel == Channel::kLinearizableRead || channel == Channel::kSessionRead; }
};

}  // namespace quorate::bench
