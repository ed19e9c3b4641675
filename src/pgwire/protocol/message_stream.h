#pragma once

#include <optional>
#include <string>
#include <string_view>

namespace quorate::pgwire {

// The type byte of each message that a client may send after its startup packet.
enum class MessageType : char {
  kBind = 'B',
  kClose = 'C',
  kCopyData = 'd',
  kCopyDone = 'c',
  kCopyFail = 'f',
  kDescribe = 'D',
  kExecute = 'E',
  kFlush = 'H',
  kFunctionCall = 'F',
  kParse = 'P',
  kPassword = 'p',
  kQuery = 'Q',
  kSync = 'S',
  kTerminate = 'X',
};

constexpr size_t kMessageHeaderBytes = 5;

struct Message {
  MessageType type = MessageType::kSync;
  size_t size = 0;  // Of the body.
  // Absent if `size` exceeds the limit of a command. Such a body is discarded as it arrives.
  std::optional<std::string_view> body;

  // Throws SqlException (54000) if `body` is absent.
  std::string_view get_body() const;
};

// Splits a client's bytes into messages.
class MessageStream {
 public:
  void append(std::string_view bytes);

  // Returns nullopt if the next message is incomplete. The body stays valid until the next call, even
  // across append. Throws FatalError on an invalid header.
  std::optional<Message> read_message();

  size_t get_unread_bytes() const { return buffer_.size() - offset_ + appended_bytes_.size(); }

  // Whether a Terminate is among the unread messages.
  bool has_unread_terminate() const;

 private:
  std::optional<Message> read_buffered_message();

  std::string buffer_;
  size_t offset_ = 0;
  std::string appended_bytes_;       // Separate, so that append does not move `buffer_`.
  size_t remaining_copy_bytes_ = 0;  // Of a message that is read in parts.
  size_t discard_count_ = 0;         // Bytes of an oversized body that are still to be skipped.
};

}  // namespace quorate::pgwire
