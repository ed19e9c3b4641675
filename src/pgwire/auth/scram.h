// SCRAM-SHA-256 (RFC 5802 and RFC 7677), as PostgreSQL uses it.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace quorate::pgwire {

std::string make_random_bytes(size_t size);

struct ScramVerifier {
  uint32_t iteration_count = 0;
  std::string salt;
  std::string stored_key;
  std::string server_key;
};

constexpr uint32_t kScramIterationCount = 4096;

struct ScramKeys {
  std::string client_key;
  std::string stored_key;
  std::string server_key;
};

// These take a few milliseconds.
ScramKeys derive_keys(std::string_view password, std::string_view salt, uint32_t iteration_count);
ScramVerifier derive_verifier(std::string_view password, std::string salt);

// The text form is that of PostgreSQL's pg_authid.rolpassword.
std::string format_verifier(const ScramVerifier& verifier);
std::optional<ScramVerifier> parse_verifier(std::string_view text);

// The server's side of one exchange. A malformed message throws SqlException (08P01).
class ScramExchange {
 public:
  // `channel_binding` is the tls-server-end-point data, or empty without TLS.
  ScramExchange(ScramVerifier verifier, std::string channel_binding, std::string server_nonce);

  static std::vector<std::string_view> list_mechanisms(bool has_channel_binding);

  // Returns the server-first-message.
  std::string handle_first_message(std::string_view mechanism, std::string_view message);
  // Returns the server-final-message, or nullopt if the password is wrong.
  std::optional<std::string> handle_final_message(std::string_view message);

 private:
  ScramVerifier verifier_;
  std::string channel_binding_;
  std::string nonce_;
  std::string expected_binding_;  // The attribute `c` of the final message, before base64.
  std::string transcript_;        // The start of the RFC's AuthMessage.
};

}  // namespace quorate::pgwire
