#include "pgwire/protocol/message_source.h"

namespace quorate::pgwire {
namespace {

// A session that waits for the database reads this far ahead, which lets it notice a disconnection.
constexpr size_t kReadAheadBytes = 64 * kKiB;

}  // namespace

void MessageSource::append(std::string_view bytes) {
  stream_.append(bytes);
  idle_start_.reset();
}

bool MessageSource::can_accept_input() const {
  return idle_start_ || stream_.get_unread_bytes() < kReadAheadBytes;
}

void MessageSource::request_flush() {
  is_flush_requested_ = transaction_.has_deferred_work();
  if (!is_flush_requested_) context_.pipeline.flush_open_reply();
}

bool MessageSource::must_pause(size_t held_bytes) {
  const Pipeline& pipeline = context_.pipeline;
  context_.memory.set_bytes(held_bytes + stream_.get_unread_bytes() + pipeline.estimate_bytes() +
                            transaction_.estimate_bytes() + statements_.estimate_bytes() +
                            context_.portals.estimate_bytes());
  if (!context_.memory.is_over_limit()) return pipeline.is_full();
  if (!pipeline.is_empty() || !pipeline.get_output().empty()) return true;
  // Waiting would free nothing, and connections could wait for each other forever.
  throw FatalError(Error{.sqlstate = sqlstate::kBusy,
                         .message = "terminating connection: clients hold their whole share of memory_limit",
                         .detail = "retry_after_ms=1000"});
}

Task<Message> MessageSource::read_message(size_t held_bytes) {
  Pipeline& pipeline = context_.pipeline;
  for (;;) {
    if (interruption_) throw FatalError(*interruption_);
    if (pipeline.get_open_reply().estimate_bytes() > limits::kMaxUnsentReplyBytes &&
        !transaction_.has_deferred_work()) {
      pipeline.flush_open_reply();
    }
    if (must_pause(held_bytes)) {
      idle_start_.reset();
    } else if (const std::optional<Message> message = stream_.read_message()) {
      idle_start_.reset();
      co_return *message;
    } else if (std::exchange(is_flush_requested_, false) && transaction_.has_deferred_work()) {
      co_await transaction_.handle_flush();
      continue;
    } else {
      if (!transaction_.has_deferred_work()) pipeline.flush_open_reply();
      if (!idle_start_) idle_start_ = Clock::now();
    }
    co_await context_.event.wait();
  }
}

}  // namespace quorate::pgwire
