#include "transport/framing.h"

#include <algorithm>
#include <boost/endian/buffers.hpp>
#include <cstring>
#include <utility>

#include "base/codec.h"
#include "base/limits.h"

namespace quorate::transport {
namespace {

using SizePrefix = boost::endian::little_uint32_buf_t;

// Larger chunks would save no system calls, and growing one copies it.
constexpr size_t kChunkBytes = 64 * kKiB;
constexpr uint32_t kPaddingFlag = 1U << 31;
constexpr uint32_t kAttachmentFlag = 1U << 30;

// Removes up to `max_bytes` from the start of `bytes`, and returns them.
std::string_view take_prefix(std::string_view& bytes, size_t max_bytes) {
  const std::string_view prefix = bytes.substr(0, max_bytes);
  bytes.remove_prefix(prefix.size());
  return prefix;
}

}  // namespace

size_t get_message_bytes(std::string_view message, Attachments attachments) {
  size_t byte_count = message.size();
  for (const SharedBytes& attachment : attachments) byte_count += attachment->size();
  return byte_count;
}

void SendQueue::push_message(std::string_view message, Attachments attachments) {
  for (const SharedBytes& attachment : attachments) push_shared_frame(attachment, kAttachmentFlag);
  open_chunk_.reserve(open_chunk_.size() + sizeof(SizePrefix) + message.size());
  push_size(message.size());
  open_chunk_.append(message);
  if (open_chunk_.size() >= kChunkBytes) seal_open_chunk();
}

void SendQueue::push_message(SharedBytes message) {
  if (message->size() < kChunkBytes) return push_message(std::string_view(*message));
  push_shared_frame(std::move(message));
}

void SendQueue::push_shared_frame(SharedBytes bytes, uint32_t flags) {
  push_size(bytes->size(), flags);
  seal_open_chunk();
  sealed_chunks_.push_back(std::move(bytes));
}

void SendQueue::push_padding(size_t byte_count) {
  push_size(byte_count, kPaddingFlag);
  open_chunk_.append(byte_count, '\0');
  seal_open_chunk();
}

std::string_view SendQueue::advance_chunk() {
  if (current_chunk_) byte_count_ -= std::exchange(current_chunk_, nullptr)->size();
  if (byte_count_ == 0) return {};
  if (sealed_chunks_.empty()) seal_open_chunk();
  current_chunk_ = std::move(sealed_chunks_.front());
  sealed_chunks_.pop_front();
  return *current_chunk_;
}

void SendQueue::push_size(size_t message_bytes, uint32_t flags) {
  const SizePrefix prefix(message_bytes | flags);
  open_chunk_.append(reinterpret_cast<const char*>(prefix.data()), sizeof prefix);
  byte_count_ += sizeof prefix + message_bytes;
  total_byte_count_ += sizeof prefix + message_bytes;
}

void SendQueue::seal_open_chunk() {
  sealed_chunks_.push_back(std::make_shared<const std::string>(std::exchange(open_chunk_, {})));
}

std::optional<std::string_view> ReceiveBuffer::read_message(std::string_view& input) {
  if (std::exchange(is_message_complete_, false)) {
    clear_body();
    attachments_.clear();
    attachment_bytes_ = 0;
  }
  while (const auto prefix = read_prefix(input)) {
    const auto body = read_body(input, *prefix & ~(kPaddingFlag | kAttachmentFlag));
    if (!body) break;
    partial_prefix_.clear();
    if ((*prefix & kPaddingFlag) != 0) {
      incomplete_message_bytes_ = 0;
      clear_body();
    } else if ((*prefix & kAttachmentFlag) != 0) {
      add_attachment(*body);
    } else {
      is_message_complete_ = true;
      incomplete_message_bytes_ = 0;
      return body;
    }
  }
  return std::nullopt;
}

std::optional<uint32_t> ReceiveBuffer::read_prefix(std::string_view& input) {
  SizePrefix prefix{};
  partial_prefix_.append(take_prefix(input, sizeof prefix - partial_prefix_.size()));
  if (partial_prefix_.size() < sizeof prefix) return std::nullopt;
  std::memcpy(prefix.data(), partial_prefix_.data(), sizeof prefix);
  return prefix.value();
}

std::optional<std::string_view> ReceiveBuffer::read_body(std::string_view& input, size_t body_bytes) {
  incomplete_message_bytes_ = attachment_bytes_ + body_bytes;
  if (incomplete_message_bytes_ > limits::kMaxPeerMessageBytes) {
    throw DecodeError(fmt::format("a message of {} bytes exceeds the limit of {}", incomplete_message_bytes_,
                                  limits::kMaxPeerMessageBytes));
  }
  if (partial_body_.empty() && body_bytes <= input.size()) return take_prefix(input, body_bytes);
  partial_body_.reserve(body_bytes);
  partial_body_.append(take_prefix(input, body_bytes - partial_body_.size()));
  if (partial_body_.size() < body_bytes) return std::nullopt;
  return partial_body_;
}

void ReceiveBuffer::add_attachment(std::string_view body) {
  if (body.size() < kMinAttachmentBytes) {
    throw DecodeError(fmt::format("an attachment of {} bytes is below the minimum of {}", body.size(),
                                  kMinAttachmentBytes));
  }
  attachment_bytes_ += body.size();
  if (partial_body_.empty()) partial_body_ = body;
  attachments_.push_back(make_shared_bytes(std::exchange(partial_body_, {})));
}

void ReceiveBuffer::clear_body() {
  partial_body_.clear();
  if (partial_body_.capacity() > 2 * kChunkBytes) partial_body_.shrink_to_fit();
}

}  // namespace quorate::transport
