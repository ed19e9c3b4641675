#pragma once

#include <openssl/ssl.h>

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "base/cluster_config.h"
#include "base/descriptor.h"
#include "base/types.h"

namespace quorate::bench {

// The type byte of each server message that the clients act on.
enum class ReplyType : char {
  kAuthentication = 'R',
  kCopyData = 'd',
  kCopyIn = 'G',
  kDataRow = 'D',
  kError = 'E',
  kParameterStatus = 'S',
  kReadyForQuery = 'Z',
};

struct ServerMessage {
  ReplyType type;
  std::string_view body;  // Valid until the connection next receives input.
};

// A non-blocking socket to a server of the PostgreSQL protocol, with its buffers. It replaces libpq, which
// derives the SCRAM keys again at each login and writes to the socket at each Sync. Failures throw SqlError
// with an empty SQLSTATE. Not thread-safe.
class ServerConnection {
 public:
  // A host that starts with '/' is the directory of a Unix socket.
  ServerConnection(const Address& address, TimePoint deadline);

  // Asks for TLS, and returns whether the server agreed. The certificate is not verified.
  bool negotiate_tls(TimePoint deadline);

  std::string& get_output() { return output_; }
  // Returns false if output remains, to be flushed when the socket is writable.
  bool flush_output();
  void receive_input();
  std::optional<ServerMessage> take_message();  // The next complete one that has been received.
  // Flushes and receives until there is a message.
  ServerMessage wait_for_message(TimePoint deadline);

  int get_socket() const { return socket_.get_number(); }

 private:
  void wait_for_socket(int events, TimePoint deadline) const;
  // Takes the result of a read or a write, and returns the byte count, or 0 if the call would block.
  size_t check_transfer(ssize_t result) const;

  Descriptor socket_;
  std::unique_ptr<SSL, decltype(&SSL_free)> tls_{nullptr, SSL_free};
  std::string output_;
  std::string input_;
  size_t input_offset_ = 0;
};

}  // namespace quorate::bench
