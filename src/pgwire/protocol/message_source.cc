#include "pgwire/protocol/message_source.h"

namespace quorate::pgwire {
namespace {

// A session that waits for the database reads this far ahead, which lets it notice a disconnection.
constexpr size_t kReadAheadBytes = 64 * kKiB;

}  // namespace

void MessageSource::append(std::string_view bytes) {
  stream_.append(bytes);
  received_bytes_ += bytes.size();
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
  if (!context_.memory.is_over_limit()) return pipeline.is_full() || must_pause_for_admission();
  if (!pipeline.is_empty() || !pipeline.get_output().empty()) return true;
  // Waiting would free nothing, and connections could wait for each other forever.
  throw FatalError(Error{.sqlstate = sqlstate::kBusy,
                         .message = "terminating connection: clients hold their whole share of memory_limit",
                         .detail = "retry_after_ms=1000"});
}

bool MessageSource::must_pause_for_admission() {
  DatabaseClient& client = context_.client;
  const bool has_delayed_input = received_bytes_ - stream_.get_unread_bytes() < delayed_bytes_;
  if (!has_delayed_input) client.set_input_overdue(false);
  if (!has_unread_input() || !client.must_pause_writes()) return false;
  const TimePoint now = Clock::now();
  if (!has_delayed_input) {
    delayed_bytes_ = received_bytes_;
    delayed_since_ = now;
  }
  client.set_input_overdue(now - delayed_since_ > node::ClientLoad::kMaxInputDelay);
  return client.must_pause_writes();
}

std::optional<Message> MessageSource::poll_message(size_t held_bytes) {
  if (interruption_) throw FatalError(*interruption_);
  Pipeline& pipeline = context_.pipeline;
  if (pipeline.get_open_reply().estimate_bytes() > limits::kMaxUnsentReplyBytes &&
      !transaction_.has_deferred_work())
    pipeline.flush_open_reply();
  is_paused_ = must_pause(held_bytes);
  const uint64_t start = received_bytes_ - stream_.get_unread_bytes();
  const std::optional<Message> message = is_paused_ ? std::nullopt : stream_.read_message();
  if (message) message_start_ = start;
  if (is_paused_ || message) idle_start_.reset();
  return message;
}

Task<Message> MessageSource::read_message(size_t held_bytes) {
  for (;;) {
    if (const std::optional<Message> message = poll_message(held_bytes)) co_return *message;
    if (!is_paused_) {
      if (std::exchange(is_flush_requested_, false) && transaction_.has_deferred_work()) {
        co_await transaction_.handle_flush();
        continue;
      }
      if (!transaction_.has_deferred_work()) context_.pipeline.flush_open_reply();
      if (!idle_start_) idle_start_ = Clock::now();
    }
    co_await context_.event.wait();
  }
}

}  // namespace quorate::pgwire
