#include "node/upgrade/upgrade_protocol.h"

#include "base/descriptor.h"

namespace quorate::node::upgrade_protocol {
namespace {

void write_bytes(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    bytes.remove_prefix(check_system_call(TEMP_FAILURE_RETRY(write(descriptor, bytes.data(), bytes.size())),
                                          "cannot write to the upgrade program's pipe"));
  }
}

bool read_bytes(int descriptor, char* buffer, size_t size) {
  for (size_t offset = 0; offset < size;) {
    const ssize_t count =
        check_system_call(TEMP_FAILURE_RETRY(read(descriptor, buffer + offset, size - offset)),
                          "cannot read from the upgrade program's pipe");
    if (count == 0) return false;
    offset += count;
  }
  return true;
}

}  // namespace

void write_message(int descriptor, std::string_view encoded_message) {
  const uint64_t size = encoded_message.size();
  write_bytes(descriptor, {reinterpret_cast<const char*>(&size), sizeof size});
  write_bytes(descriptor, encoded_message);
}

std::optional<std::string> read_message(int descriptor) {
  uint64_t size = 0;
  if (!read_bytes(descriptor, reinterpret_cast<char*>(&size), sizeof size)) return std::nullopt;
  std::string message(size, '\0');
  return read_bytes(descriptor, message.data(), size) ? std::optional(std::move(message)) : std::nullopt;
}

}  // namespace quorate::node::upgrade_protocol
