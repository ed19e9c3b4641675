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

// Returns the size of the frame that `bytes` start with, or of its prefix while that is incomplete.
size_t get_frame_bytes(std::string_view bytes) {
  SizePrefix prefix{};
  if (bytes.size() < sizeof prefix) return sizeof prefix;
  std::memcpy(prefix.data(), bytes.data(), sizeof prefix);
  if (prefix.value() > limits::kMaxPeerMessageBytes) {
    throw DecodeError(fmt::format("a message of {} bytes exceeds the limit of {}", prefix.value(),
                                  limits::kMaxPeerMessageBytes));
  }
  return sizeof prefix + prefix.value();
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

std::string_view SendQueue::advance_chunk() {
  if (current_chunk_) byte_count_ -= std::exchange(current_chunk_, nullptr)->size();
  if (byte_count_ == 0) return {};
  if (sealed_chunks_.empty()) seal_open_chunk();
  current_chunk_ = std::move(sealed_chunks_.front());
  sealed_chunks_.pop_front();
  return *current_chunk_;
}

void SendQueue::push_size(size_t message_bytes) {
  const SizePrefix prefix(message_bytes);
  open_chunk_.append(reinterpret_cast<const char*>(prefix.data()), sizeof prefix);
  byte_count_ += sizeof prefix + message_bytes;
}

void SendQueue::seal_open_chunk() {
  sealed_chunks_.push_back(std::make_shared<const std::string>(std::exchange(open_chunk_, {})));
}

std::optional<std::string_view> ReceiveBuffer::read_message(std::string_view& input) {
  if (std::exchange(is_frame_complete_, false)) {
    partial_frame_.clear();
    if (partial_frame_.capacity() > 2 * kChunkBytes) partial_frame_.shrink_to_fit();
  }
  if (partial_frame_.empty() && get_frame_bytes(input) <= input.size()) {
    return take_prefix(input, get_frame_bytes(input)).substr(sizeof(SizePrefix));
  }
  // The first round completes the size prefix, if that is needed.
  while (const size_t missing_bytes = get_frame_bytes(partial_frame_) - partial_frame_.size()) {
    if (input.empty()) return std::nullopt;
    partial_frame_.reserve(partial_frame_.size() + missing_bytes);
    partial_frame_.append(take_prefix(input, missing_bytes));
  }
  is_frame_complete_ = true;
  return std::string_view(partial_frame_).substr(sizeof(SizePrefix));
}

}  // namespace quorate::transport
