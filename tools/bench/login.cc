#include "tools/bench/login.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <map>
#include <mutex>

#include "base/derived_keys.h"
#include "pgwire/auth/scram.h"
#include "pgwire/protocol/backend_messages.h"
#include "pgwire/protocol/message_reader.h"
#include "pgwire/protocol/message_writer.h"
#include "tools/bench/sql_result.h"

namespace quorate::bench {
namespace {

using pgwire::AuthenticationCode;
using pgwire::MessageWriter;

constexpr auto kLoginTimeout = std::chrono::seconds(5);
constexpr uint32_t kProtocolVersion = 3 << 16;
constexpr size_t kNonceBytes = 18;

// A derivation takes milliseconds, and RFC 5802 lets a client keep its result.
pgwire::ScramKeys get_cached_keys(const std::string& password, const std::string& salt,
                                  uint32_t iteration_count) {
  static std::mutex mutex;
  static std::map<std::tuple<std::string, std::string, uint32_t>, pgwire::ScramKeys> cache;
  const std::lock_guard lock(mutex);
  const auto [entry, is_new] = cache.try_emplace({password, salt, iteration_count});
  if (is_new) entry->second = pgwire::derive_keys(password, salt, iteration_count);
  return entry->second;
}

// The client's side of one exchange, without channel binding. The server is not authenticated.
class ScramClient {
 public:
  std::string make_first_message() const { return "n,," + bare_first_message_; }

  std::string make_final_message(const std::string& password, std::string_view server_message) const {
    const std::vector<std::string> attributes = absl::StrSplit(std::string(server_message), ',');
    std::string salt;
    uint32_t iteration_count = 0;
    if (attributes.size() < 3 || !attributes[1].starts_with("s=") || !attributes[2].starts_with("i=") ||
        !absl::Base64Unescape(attributes[1].substr(2), &salt) ||
        !absl::SimpleAtoi(attributes[2].substr(2), &iteration_count) || iteration_count == 0) {
      throw SqlError("", "the server's SCRAM message is malformed");
    }
    const std::string message = "c=biws," + attributes[0];
    const pgwire::ScramKeys keys = get_cached_keys(password, salt, iteration_count);
    std::string proof =
        compute_hmac(keys.stored_key, fmt::format("{},{},{}", bare_first_message_, server_message, message));
    for (size_t index = 0; index < proof.size(); ++index) {
      proof[index] = static_cast<char>(proof[index] ^ keys.client_key[index]);
    }
    return message + ",p=" + absl::Base64Escape(proof);
  }

 private:
  std::string bare_first_message_ = "n=,r=" + absl::Base64Escape(pgwire::make_random_bytes(kNonceBytes));
};

void append_startup_message(std::string& output, const Topology& topology) {
  MessageWriter message(output, '\0');
  message.add_int32(kProtocolVersion).add_string("user").add_string(topology.user);
  message.add_string("database").add_string(topology.config.name).add_byte('\0').finish();
  output.erase(0, 1);  // It has no type byte.
}

void answer_authentication(std::string& output, std::string_view request, const ScramClient& scram,
                           const std::string& password) {
  pgwire::MessageReader reader(request);
  const auto code = static_cast<AuthenticationCode>(reader.read_uint32());
  if (code == AuthenticationCode::kSasl) {
    const std::string message = scram.make_first_message();
    MessageWriter(output, 'p')
        .add_string("SCRAM-SHA-256")
        .add_int32(message.size())
        .add_bytes(message)
        .finish();
  } else if (code == AuthenticationCode::kSaslContinue) {
    MessageWriter(output, 'p')
        .add_bytes(scram.make_final_message(password, reader.read_remainder()))
        .finish();
  } else if (code != AuthenticationCode::kSaslFinal && code != AuthenticationCode::kOk) {
    throw SqlError("", "the server asks for an authentication method other than scram-sha-256");
  }
}

}  // namespace

ServerConnection open_connection(const Topology& topology, const NodeConfig& node) {
  const TimePoint deadline = Clock::now() + kLoginTimeout;
  ServerConnection connection(node.sql_address, deadline);
  if (!connection.negotiate_tls(deadline) && !topology.config.tls_certificate_file.empty()) {
    throw SqlError("", "the cluster file has a certificate, but the server refuses TLS");
  }
  append_startup_message(connection.get_output(), topology);
  const ScramClient scram;
  try {
    while (true) {
      const ServerMessage message = connection.wait_for_message(deadline);
      if (message.type == ReplyType::kReadyForQuery) return connection;
      if (message.type == ReplyType::kAuthentication) {
        answer_authentication(connection.get_output(), message.body, scram, topology.config.admin_password);
      } else if (message.type == ReplyType::kError) {
        SqlResult result;
        result.set_error(message.body);
        throw SqlError("", result.get_error_message());
      }
    }
  } catch (const SqlException& exception) {
    throw SqlError("", exception.what());
  }
}

}  // namespace quorate::bench
