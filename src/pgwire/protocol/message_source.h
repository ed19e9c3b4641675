#pragma once

#include "pgwire/protocol/message_stream.h"
#include "pgwire/session/statement_table.h"

namespace quorate::pgwire {

// Hands a session its messages no faster than the limits allow. Before it waits for the client, it releases
// the replies that the client may be waiting for.
class MessageSource {
 public:
  MessageSource(SessionContext& context, Transaction& transaction, const StatementTable& statements)
      : context_(context), transaction_(transaction), statements_(statements) {}

  void append(std::string_view bytes);
  bool can_accept_input() const;
  bool has_unread_input() const { return stream_.get_unread_bytes() != 0; }
  bool has_buffered_terminate() const { return stream_.has_unread_terminate(); }
  // Since when the session has been waiting for input, if it is.
  std::optional<TimePoint> get_idle_start() const { return idle_start_; }

  // Marks the input so far as having preceded a cancel request.
  void cancel_buffered_messages() { cancelled_bytes_ = received_bytes_; }
  // Whether the last message that was read is marked so.
  bool is_message_cancelled() const { return message_start_ < cancelled_bytes_; }

  // Makes read_message throw `error`.
  void interrupt(FatalError error) { interruption_ = std::move(error); }

  // Deferred work is finished only when the input runs out, so a Sync right after a Flush still finds it.
  void request_flush();
  void cancel_flush() { is_flush_requested_ = false; }

  // The body stays valid until the next call. `held_bytes` is what the caller has buffered. Throws
  // FatalError, or the SqlException of a deferred statement.
  Task<Message> read_message(size_t held_bytes);
  // Likewise, but returns nothing instead of waiting.
  std::optional<Message> poll_message(size_t held_bytes);

 private:
  bool must_pause(size_t held_bytes);
  bool must_pause_for_admission();

  SessionContext& context_;
  Transaction& transaction_;
  const StatementTable& statements_;
  MessageStream stream_;
  std::optional<FatalError> interruption_;
  std::optional<TimePoint> idle_start_;
  // Offsets in all of the connection's input.
  uint64_t received_bytes_ = 0;
  uint64_t cancelled_bytes_ = 0;
  uint64_t message_start_ = 0;
  uint64_t delayed_bytes_ = 0;  // What had arrived when admission paused the session at `delayed_since_`.
  TimePoint delayed_since_;
  bool is_paused_ = false;  // At the last poll_message.
  bool is_flush_requested_ = false;
};

}  // namespace quorate::pgwire
