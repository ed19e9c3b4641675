// Messages in a byte stream: each is its size as 4 little-endian bytes, then its bytes.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "base/types.h"

namespace quorate::transport {

size_t get_message_bytes(std::string_view message, Attachments attachments);

// Joins small messages into chunks that are written with one call each.
class SendQueue {
 public:
  // Each attachment is a frame ahead of the message's. Its size has the second highest bit set.
  void push_message(std::string_view message, Attachments attachments = {});
  void push_message(SharedBytes message);
  // Adds a frame that the receiver skips. Its size has the highest bit set.
  void push_padding(size_t byte_count);

  // Counts the current chunk too.
  size_t get_byte_count() const { return byte_count_; }
  // Of all frames that were ever pushed.
  uint64_t get_total_byte_count() const { return total_byte_count_; }
  // Drops the current chunk and returns the next, which is valid until the next call. Empty if none.
  std::string_view advance_chunk();

 private:
  void push_size(size_t message_bytes, uint32_t flags = 0);
  void push_shared_frame(SharedBytes bytes, uint32_t flags = 0);
  void seal_open_chunk();

  SharedBytes current_chunk_;
  std::deque<SharedBytes> sealed_chunks_;
  std::string open_chunk_;
  size_t byte_count_ = 0;
  uint64_t total_byte_count_ = 0;
};

// Splits a stream into messages. It copies only those that span several parts of the stream.
class ReceiveBuffer {
 public:
  // Consumes bytes of `input` and returns the next message, which is valid until the next call while the
  // bytes of `input` are. Returns nullopt once `input` is used up. Throws DecodeError on a size past
  // limits::kMaxPeerMessageBytes, which includes the attachments.
  std::optional<std::string_view> read_message(std::string_view& input);
  // Of the message that read_message has just returned.
  Attachments get_attachments() const { return attachments_; }
  // Returns the size that is known so far of a message that has begun to arrive, or 0.
  size_t get_incomplete_message_bytes() const { return incomplete_message_bytes_; }

 private:
  // These return nullopt once `input` is used up.
  std::optional<uint32_t> read_prefix(std::string_view& input);
  std::optional<std::string_view> read_body(std::string_view& input, size_t body_bytes);
  void add_attachment(std::string_view body);
  void clear_body();

  std::string partial_prefix_;
  std::string partial_body_;
  std::vector<SharedBytes> attachments_;
  size_t attachment_bytes_ = 0;
  size_t incomplete_message_bytes_ = 0;
  bool is_message_complete_ = false;
};

}  // namespace quorate::transport
