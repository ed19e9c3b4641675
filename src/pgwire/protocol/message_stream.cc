#include "pgwire/protocol/message_stream.h"

#include "base/memory/memory_shares.h"
#include "pgwire/protocol/message_reader.h"

namespace quorate::pgwire {
namespace {

constexpr auto kIsSessionMessageType = [] {
  std::array<bool, 256> flags{};
  for (const uint8_t type : std::string_view("BCdcfDEHFPQSX")) flags[type] = true;
  return flags;
}();
// No client library sends more, so a larger length means that the framing is lost.
constexpr uint32_t kMaxPlausibleLength = kGiB;
// A larger CopyData message is read as several.
constexpr size_t kMaxWholeCopyDataBytes = kMiB;

}  // namespace

std::string_view Message::get_body() const {
  check_command_bytes(size, "message size in bytes");
  return *body;
}

void MessageStream::append(std::string_view bytes) {
  appended_bytes_.append(bytes);
}

std::optional<Message> MessageStream::read_message() {
  if (auto message = read_buffered_message()) return message;
  // An idle connection keeps no buffer.
  std::string appended_bytes = std::move(appended_bytes_);
  appended_bytes_.clear();
  if (offset_ == buffer_.size()) {
    buffer_.swap(appended_bytes);
  } else if (offset_ == 0) {
    buffer_.append(appended_bytes);
  } else {
    buffer_ = buffer_.substr(offset_) + appended_bytes;
  }
  offset_ = 0;
  return read_buffered_message();
}

bool MessageStream::has_unread_terminate() const {
  MessageStream rest = *this;
  try {
    while (const std::optional<Message> message = rest.read_message()) {
      if (message->type == MessageType::kTerminate) return true;
    }
  } catch (const FatalError&) {
    return false;
  }
  return false;
}

std::optional<Message> MessageStream::read_buffered_message() {
  const size_t discarded_count = std::min(discard_count_, buffer_.size() - offset_);
  discard_count_ -= discarded_count;
  offset_ += discarded_count;

  const std::string_view unread = std::string_view(buffer_).substr(offset_);
  if (remaining_copy_bytes_ != 0) {
    if (unread.empty()) return std::nullopt;
    const std::string_view part = unread.substr(0, remaining_copy_bytes_);
    remaining_copy_bytes_ -= part.size();
    offset_ += part.size();
    return Message{.type = MessageType::kCopyData, .size = part.size(), .body = part};
  }
  if (unread.size() < kMessageHeaderBytes) return std::nullopt;
  MessageReader header(unread);
  const char type = header.read_byte();
  const uint32_t length = header.read_uint32();
  if (!kIsSessionMessageType[static_cast<uint8_t>(type)]) {
    throw FatalError(sqlstate::kProtocolViolation,
                     fmt::format("invalid frontend message type {}", static_cast<uint8_t>(type)));
  }
  if (length < sizeof length || length > kMaxPlausibleLength) {
    throw FatalError(sqlstate::kProtocolViolation, fmt::format("invalid message length {}", length));
  }

  Message message{.type = static_cast<MessageType>(type), .size = length - sizeof length};
  if (message.type == MessageType::kCopyData && message.size > kMaxWholeCopyDataBytes) {
    remaining_copy_bytes_ = std::exchange(message.size, 0);
    message.body.emplace();
  } else if (message.size > get_memory_shares().max_command_bytes) {
    discard_count_ = message.size;
  } else if (unread.size() < kMessageHeaderBytes + message.size) {
    return std::nullopt;
  } else {
    message.body = header.read_bytes(message.size);
    offset_ += message.size;
  }
  offset_ += kMessageHeaderBytes;
  return message;
}

}  // namespace quorate::pgwire
