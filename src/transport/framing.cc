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

uint32_t read_size_prefix(std::string_view bytes) {
  SizePrefix prefix{};
  std::memcpy(prefix.data(), bytes.data(), sizeof prefix);
  return prefix.value();
}

// Returns the size of the frame that `bytes` start with, or of its prefix while that is incomplete.
size_t get_frame_bytes(std::string_view bytes) {
  if (bytes.size() < sizeof(SizePrefix)) return sizeof(SizePrefix);
  const uint32_t size = read_size_prefix(bytes) & ~kPaddingFlag;
  if (size > limits::kMaxPeerMessageBytes) {
    throw DecodeError(
        fmt::format("a message of {} bytes exceeds the limit of {}", size, limits::kMaxPeerMessageBytes));
  }
  return sizeof(SizePrefix) + size;
}

// Removes up to `max_bytes` from the start of `bytes`, and returns them.
std::string_view take_prefix(std::string_view& bytes, size_t max_bytes) {
  const std::string_view prefix = bytes.substr(0, max_bytes);
  bytes.remove_prefix(prefix.size());
  return prefix;
}

}  // namespace

void SendQueue::push_message(std::string_view message) {
  open_chunk_.reserve(open_chunk_.size() + sizeof(SizePrefix) + message.size());
  push_size(message.size());
  open_chunk_.append(message);
  if (open_chunk_.size() >= kChunkBytes) seal_open_chunk();
}

void SendQueue::push_message(SharedBytes message) {
  if (message->size() < kChunkBytes) return push_message(std::string_view(*message));
  push_size(message->size());
  seal_open_chunk();
  sealed_chunks_.push_back(std::move(message));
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
}

void SendQueue::seal_open_chunk() {
  sealed_chunks_.push_back(std::make_shared<const std::string>(std::exchange(open_chunk_, {})));
}

std::optional<std::string_view> ReceiveBuffer::read_message(std::string_view& input) {
  while (const auto frame = read_frame(input)) {
    if ((read_size_prefix(*frame) & kPaddingFlag) == 0) return frame->substr(sizeof(SizePrefix));
  }
  return std::nullopt;
}

std::optional<std::string_view> ReceiveBuffer::read_frame(std::string_view& input) {
  if (std::exchange(is_frame_complete_, false)) {
    partial_frame_.clear();
    if (partial_frame_.capacity() > 2 * kChunkBytes) partial_frame_.shrink_to_fit();
  }
  if (partial_frame_.empty() && get_frame_bytes(input) <= input.size()) {
    return take_prefix(input, get_frame_bytes(input));
  }
  // The first round completes the size prefix, if that is needed.
  while (const size_t missing_bytes = get_frame_bytes(partial_frame_) - partial_frame_.size()) {
    if (input.empty()) return std::nullopt;
    partial_frame_.reserve(partial_frame_.size() + missing_bytes);
    partial_frame_.append(take_prefix(input, missing_bytes));
  }
  is_frame_complete_ = true;
  return partial_frame_;
}

}  // namespace quorate::transport
