#include "node/upgrade/upgrade_protocol.h"

#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>

#include "base/limits.h"

namespace quorate::node::upgrade_protocol {
namespace {

bool send_bytes(int socket, const void* data, size_t size) {
  for (size_t offset = 0; offset < size;) {
    const ssize_t count = TEMP_FAILURE_RETRY(
        send(socket, static_cast<const char*>(data) + offset, size - offset, MSG_NOSIGNAL));
    if (count < 0) return false;
    offset += count;
  }
  return true;
}

bool receive_bytes(int socket, void* buffer, size_t size) {
  for (size_t offset = 0; offset < size;) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(recv(socket, static_cast<char*>(buffer) + offset, size - offset, 0));
    if (count <= 0) return false;
    offset += count;
  }
  return true;
}

}  // namespace

bool write_message(int socket, std::string_view encoded_message) {
  const uint64_t size = encoded_message.size();
  return send_bytes(socket, &size, sizeof size) && send_bytes(socket, encoded_message.data(), size);
}

std::optional<std::string> read_message(int socket) {
  uint64_t size = 0;
  if (!receive_bytes(socket, &size, sizeof size) || size > limits::kMaxPeerMessageBytes) return std::nullopt;
  std::string message(size, '\0');
  return receive_bytes(socket, message.data(), size) ? std::optional(std::move(message)) : std::nullopt;
}

}  // namespace quorate::node::upgrade_protocol
